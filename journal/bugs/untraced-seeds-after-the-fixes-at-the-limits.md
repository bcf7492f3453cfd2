# Untraced seeds after the fixes at the limits

**Open.** The simulator found them in a million seeds of `ddefd440`. No fix was tried.

| seed | what the oracle reports | on `5397e833` |
|---|---|---|
| 27050602507 | Survival: an array of 6+2 lost its majority, although the adversary kept within that limit. The run has joiners and a ready successor | It passes, but the schedules differ. A regression is possible |
| 27050913582 | Progress: a signer's operations do not finish within 31 s without faults | It fails too |

Each has a test in `simulator/regressions.rs` that is expected to fail.
