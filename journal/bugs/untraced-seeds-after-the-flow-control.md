# Untraced seeds after the flow control

**Open.** The simulator found them in a million seeds of `d99b78e6`. All four pass on `5bf34ebc` and on release 0.4.0.
That proves little, because the new windows of refill and catch-up change the schedules. But a million seeds before those changes broke no rule of erasure or durability, so a regression is possible.

| seed | what the oracle reports | what the trace shows |
|---|---|---|
| 27021731005 | Erasure: a successor holds version 2 of a sector, although version 4 is stable | It copied from its incumbent, and lagged. The violation follows a seal's `Accepted` messages. `c94546bb` fails too |
| 27021491342 | Durability: a joiner claims version 5 as protected, and has no spare of it | Its catch-up from version 3 to 11 returns only version 11 of that sector, which has committed. So version 5 is probably never needed, and the oracle may be too strict |
| 27021201479 | Progress: a successor or standby neither votes nor exits for 31 s without faults | Not read |
| 27021997621 | Progress: a signer's operations do not finish within 31 s without faults | Not read |

No seed returned a wrong answer or lost a write. No fix was tried. Each has a test in `simulator/regressions.rs` that is expected to fail.
