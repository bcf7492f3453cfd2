# A target that lost a home around the retirement took its sectors along

Found by a model tester of migration. If a home of the target exceeded its fault limit after its last answer to the migration, the intact source still retired, and those sectors were lost.
A second one showed a wider case: after a crash between the retirement and the activation, such a loss made every later `migrate` fail in its probe, so the whole volume was lost.

## Cause

No check closes the window. A run in which the target fails just after its last message gives the source's members the same messages as one in which it lives, where they must retire. The first fix only shortened it, to one operation timeout and 4 s.
The loss itself came from two other rules: the target activated without its home, and a retired source could go only to the volume that it names.

## Fix

- The target's homes are read again after the retirement. A target without one stays importing, which proves that it has never served.
- An importing array can retire in favor of a successor. `migrate --failed-target` copies the retired source to a new volume, retires the failed target's leading array from `Importing`, and only then activates the new one. That array decides between its own activation and its retirement, so only one volume ever serves.

A retired record does not say whether its volume served. The new target does: it imports from the source, whereas the successor of a volume that served imports from that volume, and is never empty again.

Rejected: activating the remaining homes, which gives up sectors that the source still has. Letting the source serve again would break the promise that a retirement is final. Activating the failed target and retiring it at once needs no new transition, but a crash in between would lose the proof.

Cost: one more read per home in the cutover. A target without a home used to serve its other sectors, and now serves none until it is replaced, which needs the source and a third volume's memory. The failed target needs enclaves of this release.

## Still open

If the target loses its leading array and a home, nothing can prove that it never served: the host could show blank enclaves while the real ones serve, and a second copy would then bring old counters back.
The same holds for a home that is lost between its last read and the activation, which looks like one that served a write and was lost then.

If it loses only its cache array, retiring every home from `Importing` would be a proof. But the cache array alone is one too, and the two share no array, so two replacements with different targets could both activate.
Only the source could decide between them, with a new transition that changes a retired record's successor once. That fix, which also needs an attach without the leading array, is left to try.

## Tests

`a_target_that_loses_a_home_just_before_the_retirement_is_replaced` requires that exactly one volume serves every sector after the replacement.
`a_target_that_is_lost_just_before_the_retirement_leaves_the_source_active` has the same fault, and requires that without one. By the argument under Cause it cannot pass, and it is expected to fail.
The other tests of `migration/replacement.rs` race the two targets, and `a_target_that_loses_a_home_after_the_retirement_is_replaced` uses real processes.
Expected to fail: `a_target_that_loses_its_cache_array_just_before_the_retirement_is_replaced`.
