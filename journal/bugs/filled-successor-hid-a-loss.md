# A filled successor hid a fourth loss

**Found by** a model tester of the core.

**How it showed.** A successor had filled, and waited for its margin. Its incumbent and three other members crashed. Signers got the retryable `Unavailable` for ever, and after a `move` so did `status`.

**Cause.** A host told only a candidate that was still filling that its member is missing. But the swap of a filled one needs 10 voters too.

**Fix.** The host tells every candidate that has not promised its swap.

**Not covered.** After that promise, a ballot may have its 10 promises, and the 9 remaining voters can finish it. Nobody can tell whether its proposer is dead or paused, so the slot does not count.

**Test.** `a_fourth_loss_beside_a_filled_successor_is_reported`. The tester's three cases pass.
