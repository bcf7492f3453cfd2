# What the fixes at the limits cost the main job

The admission by sectors, the write window, the header's checksum and the wiping of the signer's stacks all touch the data path. They were measured together, not one by one.

`cf0559c7` alternated with release 0.4.0 on an otherwise idle VM with 32 AMD EPYC vCPUs. Each run made a volume of 3 million sectors on 64 arrays, and ran `ramvault bench` three times with default settings. No call failed, and no answer was wrong.

| measure | 0.4.0 | `cf0559c7` |
|---|---|---|
| 20,000 updates/s for 25 s: p50, ms | 0.74, 0.65, 0.67 | 0.63, 0.71, 0.61 |
| p99, ms | 3.3, 2.7, 2.9 | 2.9, 3.2, 8.2 |
| Closed loop for 8 s, 1,000 updates/s | 227, 239, 221 | 240, 217, 229 |
| 3 enclaves of every array killed: p99, ms | 5.8, 4.4, 8.9 | 6.7, 6.6, 13.1 |
| slowest call, ms | 16, 10, 24 | 33, 28, 57 |
| Time that the vCPUs waited for the hypervisor, s | 6.5, 1.7, 12.0 | 1.7, 6.3, 22.7 |

The healthy figures do not differ beyond the runs' spread, except in the most starved run. After the kill, the p99 is higher in each pair, and the slowest call takes two to three times as long. That is not traced, and [earlier runs](../docs/performance.md) had 18 and 40 ms before these fixes.
