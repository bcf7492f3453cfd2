# A fenced signer dropped the only copy on a stale notice

Found by a model tester, on real processes. No release has the rule. A signer was paused, a successor took over and died together with four enclaves, and `recover` ran. The first signer resumed, wiped everything and exited with 0. All 560 sectors without a line were lost.

**Cause.** The record that names another owner counted as the array's fresh quorum. It had waited in the socket since before the loss, and the writer stopped at it, so it never saw the majority seal.

**Fix.** After that record, the writer starts again as a probe. The values go once a read quorum has answered it. If it finds a later majority seal, they wait for the offer at the close.

**Cost.** A fenced signer wipes one round trip later.

**Test.** `a_notice_from_before_a_majority_seal_drops_no_copy`. The simulator's oracle now permits a probe's events after `Fenced`, once the volume has asked for them.
