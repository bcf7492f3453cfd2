# A read was refused although all members voted

**Open.** The simulator found it in one of a million seeds, 27060431787. It was traced after the protocol's last change, and no fix was tried.

**Cause.** The read waited for a confirmation that needed two refilling members. They had acknowledged it, and then became voters. The writer learned that from a `Presence`, but only an `Ack` makes it count its quorum again, and it had nothing left to repeat.

The seed allows one open confirmation. With the default of 16, the next read should send a request and end the stall; that is inferred, not tested. A write's acknowledgment can probably wait in the same way. No answer is wrong.

**A likely fix** counts the quorum whenever a link becomes a voter.

**Test.** `a_read_succeeds_after_the_faults_have_ended` is expected to fail. It runs the seed, so it depends on the schedule.
