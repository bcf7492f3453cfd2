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

If the target loses its leading array and a home, nothing can prove that this home never served: the host could show blank enclaves while the real ones serve, and a second copy would then bring old counters back.
The same holds for a home that is lost between its last read and the activation, which looks like one that served a write and was lost then.

## A failed attempt: a target that loses only its cache array

Retiring every home from `Importing` is a proof too, because a signer writes no sector of a home that it has not attached. But the cache array alone is one as well, and the two share no array, so something else must decide between two replacements.

The attempt let the source decide. A replacement attached the failed target without its cache array, retired its homes, and then changed the successor in the source's record before it activated. In the simulator, that replaced such a target, and refused a second replacement.

It was dropped because it brings old sectors back. The released `--failed-target` leaves no trace in the source, nor in homes that the host hides from it. With the first replacement made that way, a second one succeeded after the first had served, and two copies served.
No check can refuse only that history. The source's members and the failed target's homes get the same messages from a released replacement that succeeds and from one that is killed before it retires the cache array, and the source's epoch also rises with every repeated `migrate`.
Released members and signers also reject a record that changes a retired lifecycle.

The gain would have been small. The fault exceeds the three losses that the promises cover, and just after the activation the same fault loses the volume in any design.
`a_replaced_target_whose_home_is_still_importing_is_not_replaced_again` is the schedule that failed. A [second attempt](target-lost-its-leading-array.md) refused both histories, and was undone for other flaws. `a_target_that_loses_its_cache_array_just_before_the_retirement_is_replaced` is expected to fail.

## Tests

`a_target_that_loses_a_home_just_before_the_retirement_is_replaced` requires that exactly one volume serves every sector after the replacement.
`a_target_that_is_lost_just_before_the_retirement_leaves_the_source_active` has the same fault, and requires that without one. By the argument under Cause it cannot pass, and it is expected to fail.
The other tests of `migration/replacement.rs` race the two targets, and `a_target_that_loses_a_home_after_the_retirement_is_replaced` uses real processes.
