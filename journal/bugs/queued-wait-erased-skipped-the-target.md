# A `wait_erased` behind an open write skipped the migration's target

**Found by** a model tester of the [fix of `close`](close-stranded-a-wait-erased.md), on real processes. That fix had exposed it.

**How it showed.** During an online migration with every member of the target paused, a signer submitted a write and a `wait_erased` for each of 200 sectors, and closed the volume. All 200 returned `Ok`, although the target had erased nothing.

**Cause.** The end of an export failed only the calls that already waited for the target. One that still waited for a commit or a load later found no export, and succeeded. A migration that failed had the same gap.

**Fix.** The end of an export that has copied also fails the calls at those earlier steps.

**Test.** `the_end_of_an_export_fails_a_wait_erased_behind_an_open_write`, which fails without the fix. Its first three versions passed without it, because the write still waited for a confirmation and had not been sent.

**Cost.** One pass over the open operations when an export ends.
