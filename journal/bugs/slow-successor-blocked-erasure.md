# A machine that returned behind a slow link stopped erasure

**Found by** a model tester of healing, on real processes.

**How it showed.** A slot had healed, and its machine returned at 2 Mbit/s under 1,500 writes/s. With 13 healthy voters, 7 of 10 calls of `wait_erased` timed out.

**Cause.** The incumbent [renewed the successor's hold while its `frontier` moved](successor-holds-ignored-progress.md). The hold follows `applied`, which rises only when the successor has caught up, and this one never did.

**Fix.** The incumbent also drops a hold that has stood behind it for 3 s. The successor then wipes itself, and the slot stays with its healthy member.

The rule does not apply while the host asks the incumbent to leave. A distant successor copies one reply per round trip, so a writer can outrun one that would keep up as a voter, and a `move` to it would never end.

**Cost.** Each attempt of such a machine delays erasure by up to 3 s, and its slot returns only when the load allows.

**Test.** `a_successor_that_falls_ever_further_behind_delays_erasure_only_for_a_requested_handover`.

## A requested successor

A `move` or `upgrade` still delayed erasure for the whole fill if the writer outran the successor. That copied 96 KiB of log per round trip, and `applied` rises only when it has all of it.

**Fix.** After a reply that falls short, the successor requests up to 16 following parts at once, beyond the known `commit`. They are ordinary `CatchUp` requests, which every release answers.

**Why it is safe.** The request's id carries the part's start, and a part is stored only if that is at or below the successor's `frontier`. It is cut at the incumbent's `applied`, and is then the reply that the incumbent would have sent by itself. The skip barrier is unchanged, and nothing is buffered.

**Cost.** The parts overlap by a quarter. A successor now follows about 0.6 MB per round trip, and a faster writer still delays erasure until the swap.

**Tests.** `erasure_does_not_wait_for_the_fill_of_a_distant_successor` and `a_successor_stores_no_part_of_the_log_beyond_a_gap`.

## A silent member and a reboot

`wait_erased` cannot succeed while a listed member is silent, because that may still hold the older shard. After a reboot the old member [may be alive elsewhere](reboot-paused-writes.md) for all that the voters know, so erasure waits for the swap.
