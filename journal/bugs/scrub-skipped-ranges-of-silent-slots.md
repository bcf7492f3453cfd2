# The scrub never checked the ranges of a silent slot

Found by a model tester of the array protocol. With slot 0 paused, flipped bits on slot 5 in ranges 0 and 13 survived 20 scrub periods, with `damaged_count` 0.

Each range belonged to one fixed slot. So corruption stayed hidden in 1/13 of the array per silent, vacant or refilling slot, just when redundancy was lowest.

There are now two rules:

- After a range, a member also scrubs the next one if that range's slot did not answer the gather. An array with fewer than 4 ranges still has 4 scrubbers.
- Each member checks all its own tags once per period. That needs no peer, so it also covers a slot that answers and cannot finish its own gathers.

The simulator then found the same mistake once more (seed 710014963): the scrub decoded only versions through `stable`, which a silent slot stops. It now decodes through the scrubber's `applied`.

Rotating the assignment with each pass was rejected. Passes start at random and restart with the member, so no period would be sure to cover every range.

**Cost.** Each cell's tag is checked twice per period instead of once. A member behind which three slots are silent decodes four times as many ranges, and each gather waits 700 ms for them.

Tests: `the_ranges_of_silent_slots_are_scrubbed`, `writes_above_stable_are_scrubbed_while_a_slot_is_silent` and `bad_tags_are_found_in_the_ranges_of_a_member_without_a_quorum`.
