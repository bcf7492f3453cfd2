# The checks of release 0.5.0

All but the benchmark shared one 32-core machine with each other and with CI, at load averages of 100 to 300. After `37573a17`, the product changed only in `down` and in the manifest of a salvage.

| check | commit | result |
|---|---|---|
| A model tester's record of calls at full size for 240 s, with shared enclaves | `37573a17` | Passed: 10.9 million calls, 68 faults |
| The same with one member per enclave | `37573a17` | **Failed.** None of 10.7 million calls was wrong, but 6,756 returned over 2 s after their timeout, and over 31,000 were refused despite a quorum. CI was compiling beside it |
| The same with a loss of 4 to 6 members | `37573a17` | Passed: 15.4 million calls. It had time for only one such loss, and for the final loss of an array |
| 30 minutes of `chaos` at full size | `37573a17` | **Failed** after 23 minutes and 32 faults: two refills had 344 and 355 of 367 ranges at the limit of 90 s. The median update took 778 ms, so the run was starved. No answer was wrong, and all 3 million sectors were read at the end |
| 30 minutes of `chaos --operations` | `37573a17` | **Failed** after 28 minutes and 1,236 faults; see below. No answer was wrong |
| 163 scripts of earlier bugs, without those of the limits | `26c24cf3` | 159 passed. Three fail in their setup, which needs a signer of 0.3.0. One shows the [plaintext that a fenced signer keeps](only-copy.md#costs) |
| 1 million new seeds | `298f2f51` | [One failed](bugs/read-refused-although-all-members-vote.md) |
| 700,000 more | `5bef6d9c` to `0c4a5e90`; 500,000 since `37573a17` | [One failed](bugs/catch-up-counted-lagging-peers-as-asked.md) |
| 160,000 seeds of the hosts | `298f2f51` to `0c4a5e90`; 100,000 since `37573a17` | None failed |
| [The mutation run](mutation-run.md#the-whole-run) | several | 677 of 679 were caught, and two did not run |
| The README and every runbook, by a model tester, also with faults | `298f2f51` | No wrong answer. Seven finds, each since fixed or corrected in its guide |

The plan was 3 million seeds and 300,000 of the hosts. That takes about 35 core-hours, which the other checks did not leave.

**Why `chaos --operations` failed.** The record beside it reserved 82 GB of the machine. The hosts then had no memory left, and an `assign-standbys` succeeded with no standby at all. The next destroyed domain could not heal. The trigger was the shared machine, but the command should have kept the standbys that it had. That is open.

The wrong guess was that idle priority keeps a sweep out of the way. The kernel shares the CPUs between sessions first, so the sweeps took 12 cores from CI until their own session's priority was lowered.

## The main job

`ba6dbf9a` alternated with release 0.4.0 on an otherwise idle VM with 32 AMD EPYC vCPUs. Each run filled 3 million sectors on 64 arrays, and ran `ramvault bench` three times, with 5 s of warm-up at 20,000 updates/s. No call failed, and every sector was right after the kill.

| measure | 0.4.0 | `ba6dbf9a` |
|---|---|---|
| 20,000 updates/s for 20 s: p50, ms | 0.76, 0.70, 1.00 | 0.74, 0.68, 0.77 |
| p99, ms | 2.6, 2.1, 3.7 | 1.9, 1.5, 2.3 |
| Closed loop for 8 s, 1,000 updates/s | 205, 211, 194 | 214, 203, 210 |
| 3 enclaves of every array killed: p99, ms | 3.6, 3.2, 3.8 | 4.4, 3.2, 3.1 |
| slowest call, ms | 12, 9, 11 | 15, 9, 16 |
| recovery, s | 4.2, 4.2, 4.2 | 5.2, 5.2, 4.2 |
| Time that the vCPUs waited for the hypervisor, s | 33, 13, 70 | 54, 15, 25 |

The slowest call after a kill is still later in each pair, but by less than in [the earlier comparison](cost-of-the-fixes-at-the-limits.md). The recovery took a second longer in two of three runs. Neither is traced.
