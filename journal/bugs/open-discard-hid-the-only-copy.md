# An open discard hid the only copy

**Found by** a review of [the rule of the only copy](../only-copy.md).

**Schedule.** A signer discards the only sector of an array that it has in memory. The array fails while the discard is open, and a majority seal drops the discard.

**Effect.** The sector was lost: a close did not wait, and a fenced signer neither finished the discard nor offered the acknowledged value beneath it.

**Cause.** The rule counts bodies in the sector table, which has the tombstone from the moment that the discard is sent.

**Fix.** Each array also counts its open discards that replaced a body. A fenced signer that still owns the home keeps it until they have committed.

**Cost.** 8 bytes per open discard. A discard whose sector gets a new line counts for both arrays, so the metric can be too high by one for each.

**Tests.** `the_offer_has_the_value_beneath_an_open_discard`, `a_close_waits_for_the_array_of_an_open_discard` and `a_fenced_signer_finishes_an_open_discard_in_a_home_that_it_still_owns`.

**A test had pinned the loss.** It required a fenced signer to wipe at once a body beneath an open discard to a silent home. A seal can keep that write and drop the discard, and the discard was never acknowledged. Its replacement, `a_fenced_signer_keeps_discarded_plaintext_only_while_a_seal_could_drop_the_discard`, requires the wipe beside a silent home if the discard was acknowledged, and otherwise once the home answers.
