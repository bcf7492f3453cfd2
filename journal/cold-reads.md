# A cold read asks every member

A tenth of the updates read their sector from its home first, so those reads set the p99. A read asked exactly 10 members and waited for the slowest of them.
After three round trips it asked the other three.

Asking all 13 had been [tried before](polling-and-affinity.md) on one healthy machine, and was within the noise. I measured it again on 13 VMs at 20,000 updates/s,
with two signers that differ in this rule alone, alternating, for 10 s from an attach. The network was slow then: the bare messages' p99 was 18 to 24 ms.

| p99, ms | 10 members and a hedge | all 13 |
|---|---|---|
| healthy | 90, 106, 107 | 133, 116, 98 |
| one machine with 50 ms of delay and 5% loss | 318, 337, 341 | 120, 180, 117 |
| the same, from the fifth second on, per second | 48 to 81 | 13 to 71 |

I had expected a gain on a healthy network too, and there is none. It costs up to 40% more received bytes and 0.4 to 0.9 cores on the members.

**Decision: ask all 13**, because the main job is also measured while machines fail. A full batch of 128 sectors is limited by the link, and still asks 10.

On one machine, the first 10 s after a cold start have a p99 of 15 to 19 ms, against 3.2 to 3.7 ms in release 0.1.0. This rule was my first suspect, so I timed both rules alternately:
15.8, 13.5 and 16.3 ms with all 13, and 10.7, 11.4 and 18.6 ms with 10. The ranges overlap, and the medians differ by about a third of the gap.
[A later profile](one-machine-limits.md) found the rest: the machine cannot wake that many unpinned members.
