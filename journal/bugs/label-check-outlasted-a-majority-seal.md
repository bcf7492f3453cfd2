# A standby's label check outlasted a majority seal

**Found by** the simulator, in seed 4105122558 on d18e6e69. No release has it. It needs a signer of protocol version 5 and at least four losses in the cache array, which the upgrade guide excludes from the guarantee.

**How it showed.** A standby fenced the old signer, and its attach then failed as `Corrupt`. The old signer had the only copy of two lines without a header, so no signer could attach again.

**Cause.** The old signer had committed the lines on 10 of 13 members. The standby's label check passed, with answers that members had sent just before six of them died. Four of those held the lines. The majority seal then left the lines to the connected signer, as designed, and the standby attached on the result of its earlier check.

**Fix.** A writer restarts its label check when it learns a record with a later majority seal. The standby then waits until the owner has overwritten or released the line.

**Test.** `a_standby_repeats_its_label_check_after_a_majority_seal`, and the mutation `label-check-outlasts-majority-seal`.

**Limits.** The check only delays an attach. Such a line is still lost if its signer crashes first. From reading the code, without a test: it is also lost if the standby has requested ownership before it learns of the seal.
