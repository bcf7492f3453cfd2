# Every standby exited if an outage met its attach

A model tester killed the signer while the members could not reach each other for 12 s. Both standbys exited after 8 s, and the healthy volume then had no signer.

**Cause.** A standby's deadline moves only until it requests the attach. No caller repeated `wait_for_takeover` after that timeout.

**Fix.** `wait_for_takeover` starts again after a retryable error, once it has requested an attach, and also if another signer overtakes its attach. Moving the deadline instead would keep a request alive that fences a signer which has returned meanwhile.

**Cost.** None.

**Test.** `a_standby_takes_over_after_an_outage_that_outlasts_its_attach`.
