# A kill during the signer's background load

**Problem.** With the bulk reads, killing 3 enclaves of every array at second 2 gave a slowest call of 12 to 40 ms instead of 12 to 19, and one run's p99 was 17 ms.

Method: `ramvault bench --fault kill` on 3 million sectors in 64 homes, at 20,000 updates/s, on otherwise idle VMs with 32 Zen 3 vCPUs. Variants were throwaway switches, changed between the runs of one cluster.
Full redundancy is from the first exit to the last vote in the host's log. `bench` reports up to 1 s more, because it polls the status.

## The bulk window took contention for jitter

Probes logged the window each second, each call above 9 ms, and each loop iteration above 4 ms in the lanes and in the signer's threads.

A refill delays every batch by 4 to 6 ms, so the window shrank to its minimum, and there measured that delay as [the path's jitter](shared-enclaves-across-machines.md#the-window-under-jitter). Its limit grew with the jitter, from 8 batches to as many as 32.
The estimate lasts for 512 windows, which is most of the load. It happened in the three runs in which the hypervisor withheld CPUs, and briefly in two of three others.

| first VM; runs of 9 or 12 s | stolen cores | largest window, batches | p99, ms | slowest call, ms |
|---|---|---|---|---|
| before | 1.6, 1.3, 2.5 | 32, 21, 25 | 14.6, 11.9, 14.1 | 46, 35, 28 |
| the limit follows only the lowest latency | 0.4, 1.7 | 8 | 7.8, 9.9 | 30, 30 |
| before | 0.04 or less | 10, 8, 24 | 6.0, 5.8, 6.9 | 18, 18, 18 |
| the limit follows only the lowest latency | 0.03 or less | 8 | 6.0, 6.5, 5.4 | 13, 28, 13 |

Jitter still keeps the window from shrinking. A network's lowest latency of 2 ms allows 16 batches, and the model path with jitter still passes its test. **It was not run across machines.**
The first row ends with the load, after 9 s. A p99 that stays high through second 12 was not reproduced.

## The home threads yielded to the lanes

Most slow calls coincided with an iteration of a home thread that took 4 to 20 ms, of which 0.3 to 2.4 ms were CPU time, with 1 to 26 involuntary switches. The thread [yielded every 25 us](preload.md#the-lines), a refilling lane took the CPU, and a caller's cold read waited in the same iteration.

A second VM, a scattered hot set, five runs of 8 s per row in rotation, at most 0.22 stolen cores, and no error:

| | p99, ms | slowest call, ms | full redundancy, s |
|---|---|---|---|
| before | 8.4, 6.1, 9.1, 6.3, 5.5 | 19, 18, 31, 19, 17 | 3.7 to 4.2 |
| the window's limit | 6.9, 6.3, 5.7, 6.4, 6.4 | 17, 15, 15, 16, 20 | 3.7 to 4.0 |
| that, and no yield while a caller's read is open | 5.5, 6.5, 7.0, 6.7, 5.1 | 12, 15, 16, 20, 13 | 3.5 to 4.0 |
| **the limit, and no yields** | 5.5, 5.5, 6.2, 6.2, 6.3 | 12, 13, 15, 13, 16 | 3.5 to 4.0 |
| the third row, and the homes' scheduling groups at nice 10 | 5.9, 5.6, 5.8, 5.6, 6.6 | 16, 14, 16, 13, 15 | 4.6 to 5.0 |
| the third row, twice the ranges, and lanes that yield after 40 us of work | 5.6, 4.8, 6.2, 6.3, 5.5 | 17, 11, 17, 19, 13 | 4.2 to 4.5 |

Without a fault, the p99 of the load's 4 s was 3.8 to 4.9 ms with the yields and 4.0 to 4.4 without. They gained nothing, and are deleted. On the first VM, a limit of 4 batches was no better than 8.

**Wrong guesses:** that the seal or the processes' exits caused the slowest call. It came anywhere in the refill, and the cache members had almost no long iteration.

**Still missed:** the worst second's p99 is 6.8 to 9.2 ms, against three times the steady 1.2. With 10 voters, a cold read needs ten lanes that all refill. The remaining levers are CPUs that the signer does not share, and a smaller budget, which prolongs the time without redundancy.
