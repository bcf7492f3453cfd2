# Checks of the fixes around the arrays

These cover the fixes of the only copy, backups, restores, hosts, the upgrade and the clients, against 9a66ad0d.

## What they cost the main job

`ramvault bench --rate 20000 --seconds 40 --fault kill --fault-at 20 --verify`, on 64 arrays and 3 million sectors with defaults. It kills 3 enclaves of every array. The runs alternated on one 32-core VM. No call failed, and all 3 million sectors were right in each.

| | 9a66ad0d | afb69929 |
|---|---|---|
| p99, ms | 3.2, 2.8, 6.4 | 3.1, 2.8, 3.9 |
| Worst second's p99, ms | 13.1, 6.8, 9.9 | 7.6, 5.1, 7.9 |
| Slowest call, ms | 19, 11, 14 | 9, **76, 96** |
| Full redundancy, s | 3.2, 3.2, 6.3 | 3.2, 3.2, 4.2 |
| Time that the VM's CPUs waited for their host, s | 0.3, 0.6, 65 | 0.4, 3.3, 7.0 |

The p99 is unchanged. **The slowest call may have become worse, and that is not traced.** Those two runs had some stolen time, but the old commit's third run had more.

An earlier series, with 3f9f7475, ran on a starved VM: its CPUs waited 60 to 2,522 s per run. The p99 was 7.7, 4.8 and 316 ms before, and 7.3, 918 and 57 ms after. The most starved run refused 1,240 calls, and no sector was wrong. In the least starved pair the slowest calls were 25 and 113 ms, which points the same way.

The cost of retention's reading back, and of the values beneath open writes, is not measured.

## Seeds

Of a million seeds from 27011100000, on the protocol of f621bed0, [two fail](bugs/two-untraced-stalls.md), as they do on 9a66ad0d. Earlier sweeps found [a stall](bugs/calls-were-refused-during-the-wait-for-an-owner.md) that the rule of the only copy had introduced. The hosts' simulator ran only 3,000 seeds.

## What the testers of the fixes found

Model testers who had not written the fixes found 29 bugs in them or beside them, several of which lost data. Two parts needed three attempts: [the order of gRPC writes](write-order-over-grpc.md), and the salvage. Each second attempt passed its author's tests and the first tester's script, and failed the next tester within 20 minutes.
The third attempts, and the last changes to `down`, `recover`, saved reservations and the margin of planned work, have had no such tester.
