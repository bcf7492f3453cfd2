# Latency while 3 members of every array fail

**Problem.** At 20,000 updates/s, killing or pausing 195 of 845 enclaves gave a p99 of 33 to 228 ms, against a target of 3 ms. No protocol step takes that long, so the cause had to be contention.

Method: `ramvault bench --fault`, 3 million sectors, the Zen 5 VM, with system-wide `perf` samples in 20 ms windows around the worst second. One run per figure.

## Kill

Before: 81, 94 and 18 ms in the first three seconds, then 2.4 to 3.6 ms during the refill. The longest gap was 22 ms.

| cause | change |
|---|---|
| 195 starts and 2,300 handshakes at once, on any CPU | Arrays restart in turns 40 ms apart, the members of one array together. A home's enclave starts on the home CPUs. The cache array waits for no turn |
| Each status request woke 845 enclaves at once, and `bench` sent four per second to time the recovery | The host asks one enclave per 200 us, and `bench` asks every 750 ms |

After, with both: 6.3, 3.1 and 3.9 ms in those seconds, 3.4 ms over the run, and a longest gap of 5.4 ms. They were not timed separately.

**Cost.** Full redundancy takes 22.6 s instead of 19.8 s, and `status` on 845 enclaves takes 0.17 s longer. Up to 4 arrays restart without delay.

## Pause

While the members were paused, p99 stayed at 1.8 to 2.1 ms. The miss was the second in which they resumed: 76 to 150 ms, with no commit for 36 to 94 ms.

| guess | change | worst second afterwards |
|---|---|---|
| 192 members catch up at once | A long gap waits a random time of up to 1 s. A member with a gap is not chosen for reads or as an eager member | 76 ms, from 105 |
| Resumed cache members read their backlog on the polling CPUs | A member leaves its shared CPU as soon as it exceeds a window's traffic | 83 ms: wrong |
| The cache thread writes a 4 MB queue in one call | A write takes at most 128 KiB | 154 ms: wrong |
| The heap's prefault had gaps | Smaller blocks | 124 ms: wrong |
| Resends made the heap grow | see below | 7 ms; 34 ms in another run, which was as slow during the pause |

The samples showed the cache thread zeroing huge pages for 140 ms. A paused member keeps each array's tail at its limit of 512 sectors, and each sector's 26 shards are 11 KB: 370 MB for 64 arrays.
Tripling the prefaulted heap hid the stall (9 ms), which confirmed it. The fix is that the tail keeps only the plaintext, which the read cache mostly holds anyway, and a nonce seed.
A resend encrypts again and encodes only that slot's two shards. The same key, nonce, plaintext and associated data give the same bytes, which a test checks.

The second and third changes stay, because each bounds a delay that has no other limit.

## What remains

With exactly 10 live members, a cold read needs all of them and cannot avoid a late CPU. During the refill they also decode, and the members take about 5 more cores.

## One machine, traced

Without CPU affinity and with the [repair budget](repair-budget.md), the worst second of a kill had 36 to 74 ms. These are system-wide `perf` samples and the signer's events, in windows of 25 or 50 ms.

**The exits alone exceed the target of 5 ms.** With the host stopped, so that nothing restarted, a kill of 195 enclaves still gave a worst second of 88 ms on a noisy VM, with almost no update finished for 50 ms. The next second had 3.3 ms.
The exits take 0.75 to 1.8 core-seconds within 100 ms, in a kernel without preemption. About a third unlocks pages, and another third frees them. Enclaves on separate machines do not share that cost with the signer.

| suspect | finding | change |
|---|---|---|
| Redials | 1,950 links each dialed eight times in a second, with a new key pair: about 2 cores in the first 200 ms | A refused connection backs off to 512 ms at once. Worst second 34 and 41 ms against 43 ms, which is within the noise; the dials fall from six to one in the first 400 ms |
| 195 forks | 5 ms each, and as much again to drop the copy at the exec | none; the starts are now spread over the repair |
| Sessions | Each enclave has its own scheduler group. I tried `posix_spawn` without a new session | Much worse: the healthy p99 rose to 19 ms and more, because all enclaves then share one group's weight |
| Handshakes and seals | 0.5 cores, and 1 to 2 ms for the cache array's seal | paced starts |
| The refill | The p99 is 12 to 28 ms throughout. Even the load generator is 2 to 12 ms late, so the signer waits for a CPU | none. 16 ranges instead of 24 made no clear difference |

Afterwards, on an otherwise idle 32-vCPU VM of an older type, with a healthy p99 of 3 to 4.5 ms and no error:

| fault | result of three runs | full redundancy, s |
|---|---|---|
| Kill | worst second 28, 56, 32 ms | 6.2, 6.2, 6.2. The old code took 6.3 on that type; `bench` samples about once a second |
| Pause | slowest call 50, 38, 36 ms | |
| Pause, then kill | slowest call 187, 180, 198 ms | 5.2, 5.1, 5.2 |

**Pause, then kill stays far from 50 ms.** The exits take the first 50 to 100 ms, and the resumed cache members then decode about 10,000 writes. A resend would cost the signer about as much, and its tail holds only 512.
The one way out is to count a member for the entries beyond its gap. Promises would have to report those entries, catch-up would have to serve them, and the join's level would still wait for the gap. It was not built.
