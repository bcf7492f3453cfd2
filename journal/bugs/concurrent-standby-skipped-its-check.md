# A standby that missed a home fenced a signer that attached at the same time

A model tester of the library started two attaches at once, with a firewall between one of them and a home. The healthy signer ended as `Fenced` in 62 of 290 rounds.

## Cause

The standby's check found no connected signer. It then lost the epoch, and asked for the next one without repeating the check.

## Fix

The first array is asked only for the epoch that follows the probed one. If another signer takes that, the writer probes again, and the volume repeats its check.

Test: `a_standby_that_misses_a_home_does_not_fence_a_signer_that_attached_after_its_check`.
