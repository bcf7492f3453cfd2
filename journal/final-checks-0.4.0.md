# The checks of the redesigned system

All ran on one 32-core machine, mostly side by side, at load averages of 50 to 150.

| check | commit | result |
|---|---|---|
| A model tester's record of calls against the promises, at full size, with shared enclaves | `c00549c2` | Passed: 14.3 million calls, 15 faults, no violation |
| The same with one member per enclave | `d18e6e69` | **Failed**, and reached its time limit. None of 13.6 million calls was wrong, but 16,349 returned after their timeout. The checker's own 20 ms sleep took 3.6 s at about that time, so starvation is likely, but not proven. `8f5e774b` failed in the same way |
| 95 scripts of earlier losses and bugs, with setups adapted to the new design | `d18e6e69` | All passed. Four no longer reach their original case |
| 30 minutes of `chaos --operations` | `4958b209` | Passed: 1,333 faults |
| 1.3 million new seeds | `d18e6e69` | 12 failed; see below |
| The next 275,000 | `19ac1b49` | One failed: [a full domain during an upgrade](bugs/open-join-lease-findings.md#a-seed-that-is-not-traced) |
| 75,000 seeds of the hosts | `9521d08d` | None failed. A million take about 20 core-hours |
| [The mutation run](mutation-run.md#the-whole-run) | three commits | 11 survived |

| the 12 seeds | cause |
|---|---|
| 1 | A loss: a standby fenced a signer of protocol version 5 that had the only copy of a line, on a check from before a majority seal. Fixed |
| 2 | An array with a read quorum [stayed sealed](bugs/forced-write-blocked-a-lower-level.md). Fixed |
| 1 | A read is [refused before its timeout](bugs/suspect-read-is-refused-before-its-timeout.md). Open |
| 8 | Three errors of the oracle, each replaced by a narrower check |

The wrong guess was that 220,000 clean seeds predicted a clean sweep. The failures came at about one in 100,000, and each kind at about one in a million, so the large sweep should start long before a release.
