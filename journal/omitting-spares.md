# Always sending spares, or primaries first

This is the first measurement, and its decision was reversed. Homes omit their spares by default. Release 0.1.0 let the writer supply them (1d8acc23) and
omitted them on homes and on a congested cache array (a7b8da44). [commit-bytes.md](commit-bytes.md) has the rule that replaced that.

A spare doubles a write's bytes, tags and parity rows. With `WriterConfig.omit_spares` an entry carries primaries only and commits
when all 13 members have it. After 50 ms without that, each member decodes its spare from its peers.

Measured with `ramvault bench` on a 32-vCPU AMD EPYC VM without GFNI or VAES: 64 homes, 1 million sectors, one run of 3 s per cell, with only
this switch changed. In the rows marked *, the VM's host was oversubscribed (the vCPUs waited 3 to 8 s per second in total), so compare only within a row.

| load | array | always send | omit |
|---|---|---|---|
| direct writes, closed loop | homes | 297,000/s, 73 us of CPU each | 349,000/s, 52 us |
| write-back at 20,000 writes/s * | homes | 4.5 cores, p50 360 us | 4.6 cores, p50 325 us |
| 20,000 writes/s * | cache | 4.5 cores, p50 360 us | 4.1 cores, p50 1,121 us |
| 200,000 writes/s offered, all direct * | homes | 167,000/s | 22,000/s |
| 200,000 writes/s offered, default routing, 3 million sectors * | homes | 192,000/s | 39,000/s |
| closed loop, 3 members of each array paused after 1.5 s * | homes | 125,000/s | 26,000/s |
| 20,000 updates/s, the same pause: longest gap between commits * | homes | 42 ms | 46 ms |
| the same * | cache | 42 ms | 79 ms |

**Decision at the time: always send spares, on every array.**

- Write-back looked the most promising, and gains nothing measurable. At 20,000/s it is 220 entries per second, whose cost is wakeups, not bytes.
- On the cache array a commit waits for 13 members instead of 8, which triples the median, and a pause stalls commits for the timeout.
- At peak it gains 17% of throughput and 28% of CPU time. But peak load is also when a member is most likely to be 50 ms late. The likely
  mechanism of the collapse, which was not profiled: all 13 members then fetch from all 13, and that makes further members late.

A threshold on the entry's size would keep exactly the case that collapses, so it was not built. The repair could be much cheaper: the writer
still has the plaintext and could send the spares itself. That is what made omitting them usable.
