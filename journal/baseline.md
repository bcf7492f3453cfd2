# Baseline: the first commit that does the main job

Commit `18816c03969bd780cb4a1dcbde82dab19092836d`. It has no cache array by default: every write goes
directly to its home array and wakes 13 processes.

    ramvault up --arrays 64 --sectors 3000000
    ramvault bench --op update --rate 20000 --seconds 60 --json

One 32-vCPU Zen 5 VM with 125 GB, loopback, release build. **Other builds and tests shared the machine**
(load average 40 before `up`), so the latencies measure a saturated machine. To compare a later commit,
time both again alternately; do not compare against these latencies.

| Measure | Result |
|---|--:|
| `up`, to 832 voters | 3.1 s |
| Fill of 3,000,000 sectors | 62 s |
| Updates per second | 20,019 |
| Errors, wrong answers, in 1,201,308 updates | 0, 0 |
| p50 | 11.3 ms |
| p99 | 43.2 ms (17 to 68 ms by second) |
| p99.9 | 59.9 ms |
| Maximum | 148 ms |
| Generator's schedule lag, p99 (included above) | 3.3 ms |
| Cores | 15.1: signer and generator 4.9, enclaves 10.2 |
| Attach to first commit | 209 ms |
| Cores of the full, idle cluster, over 8 s with two status requests | 0.33 |
| Resident memory of an empty enclave, median | 5.3 MB |
| Resident memory beyond the 21.0 MB shard table, after the run | median 6.5 MB, maximum 9.7 MB |

The last two rows include 5.0 MB of executable and library pages that all enclaves share. Counting those, the
largest enclave exceeds the 8 MB target; its private memory beyond the table is about 4.7 MB.
