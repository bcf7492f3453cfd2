# Many members in one enclave

**Problem.** Each member was a process, so the main job had 845. A Nitro machine runs at most 4 enclaves, each on whole cores, so those need 212 machines for 12 GB of data,
and verifying their real evidence would cost 1 to 6 CPU-seconds per attach. A cold read woke ten processes, and cost 1.5 ms of CPU.

Release 0.3.0 on one 32-vCPU machine, with 3 million sectors at 20,000 updates/s, three runs each. One home array has 26 processes, and so stood in for shared enclaves before they existed.

| | 64 homes | 1 home |
|---|---|---|
| p99 of 20 s in ms, hot sectors in their homes at first (noisy host) | 22, 12, 14 | 3.0, 3.5, 2.5 |
| worst second in ms, 3 members of each array killed (noisy host) | 45, 46, 26 | 12, 61, 11 |
| p99 of 8 s in ms, hot sectors in lines | 4.3, 3.4, 3.2 | 3.0, 2.9, 2.8 |
| its cores | 8.4, 7.8, 7.5 | 5.8, 5.4, 5.4 |
| peak updates/s, in thousands (noisy host) | 148, 153, 213 | 102, 84, 98 |

So fewer processes should fix the cold start and save CPU, and one thread per enclave could lower the peak. [docs/enclave.md](../docs/architecture.md#the-enclave) describes the result.

## Keys

A key that a genesis lists is a voter with an empty table. If the enclave's key were its members', the host could end a founder and assign it again, and so roll an array back.
Each member therefore has its own key. The secret has no `Clone`: it moves from the table of members into the endpoint, and is dropped with that. No list of used keys is needed, so none can overflow.

The enclave reports an end only after the wipe, and refuses the array's next member until then. So the host can treat an end as it treated an exit, and the two tables never coexist.

Requests of release 0.3.0 address a boot member. The alternative was two enclave modes. New hosts need that form anyway, for the enclaves that they adopt.

## Threads

| option | why not |
|---|---|
| One thread for everything | A status in JSON, an assignment's signature checks, a wipe and a heap trim would each delay commits |
| A foreground thread for clients, and background threads for peers, with a lock per member | An endpoint's hints and dial tests need both kinds of session, and a refill check relies on the order of one peer's messages. A read would also wait for a preempted holder of its member's lock |
| One I/O thread, and workers that decode | Sockets and session encryption are about half of a refill's CPU time, so the I/O thread would still be the limit |
| **A control thread, and lanes that share nothing** | Chosen. The cost is a session and a packet per lane |

The control thread sends a lane closures, and waits for their results. With a mutex per lane, a saturated lane would have starved it, and its stack would have held shards.

`Abort` relied on one thread: a resumed joiner read the host's requests before it ran. Now a member that no record lists holds its output while the control sockets are readable or a batch is being served.

### How many lanes

A quiet 32-vCPU EPYC virtual machine, 3 million sectors in 64 homes on 13 enclaves, 20,000 updates/s, one run per row. Three enclaves of each group are killed, and the time is to the last joiner's vote.
Members did not share their sessions yet. The repair budget was changed to select arrays per lane.

| lanes | arrays per lane, and ranges per array | full redundancy, s | p99 meanwhile, ms | enclaves' cores |
|--:|---|---|---|---|
| 1 | 2, 12 | 5.6, 5.3 | 7.2, 6.5 | 15.6, 14.4 |
| 1 | 4, 24 | 4.8 | 6.5 | 15.9 |
| 2 | 1, 12 | 4.8, 4.8 | 8.8, 9.8 | 18.5, 16.3 |
| 2 | 2, 24 | 4.7, 3.9 | 21.7, 12.8 | 18.8, 19.0 |
| 4 | 1, 6 | 5.4, 5.4, 5.3 | 20.7, 17.4, 15.4 | 15.7, 15.9, 16.3 |
| 4 | 1, 24 | 4.3, 4.4 | 20.6, 17.6 | 17.7, 19.4 |
| 4 | 2, 24 | 4.0 | 25.4 | 19.1 |

Repeats within a row differ in the number of malloc arenas (1 or 16) or in polling under load, and neither made a difference. One killed enclave took 3.8 to 4.1 s with any lane count, which is 0.35 GB/s.
Eleven of the 28 kills have no time: the script, which followed the host's log, never saw their last vote. It was always the second kill and sometimes a later one, as a rotation of the log would cause, and no call failed.

With shared sessions, 1 lane took 5.0 to 5.9 s at a p99 of 3 to 6 ms, 2 lanes 3.3 to 3.5 s at 11 ms, and 4 lanes 3.6 to 4.8 s at 15 to 25 ms.

**The guess that one thread limits the refill to a quarter of its target was wrong.** The machine does. With three joiners, on a busy machine, a sector takes 12 us of the lanes' time, and the profile is flat:
half is the kernel, 7% session encryption, 6% tags, 6% copies and wipes. 2 GB/s is 4.5 million sectors/s, and so 54 cores, or 31 to 45 at the 7 to 10 us of [refill.md](refill.md); full redundancy in 2 s needs 18 beside the 13 of the load.
More lanes only take the cores on which commits would run. **The default stayed 1 lane ([until later](#two-lanes-by-default-and-the-tail-during-a-refill)), and both targets were missed.** Two lanes should suit an enclave that has cores of its own and a link above 10 Gbit/s; that was not measured.

## A cache member's wakeup

`perf` on the 13 cache members at 20,000 updates/s, on a busy machine.

| part | share of samples |
|---|--:|
| kernel: exactly one `epoll_wait`, `recvfrom` and `sendto` per wakeup, and the context switch | 41% |
| C library: copies, `malloc`, and the wipes of freed memory | 19% |
| the label table and `apply_entry`, mostly cache misses | 9% |
| the lane itself | 2.2% |
| the 64 KiB stack wipe, without its `memset` (all of `memset` is 2.6%) | 0.5% |
| clock reads | 0.2% |

The stack wipe and the clock were suspects, and stay as they were. The wipe follows the answer, and an empty iteration now skips it. A warm member took 18 page faults per second.
A cold one took a huge page's fault inside a commit, or 30 ms at its first message if it polled. Another thread now backs the table at that message.

**Tried and removed:** handling a client's message one event late, while the next one's cells are prefetched. Under uniform reads `read_table` fell from 14.9 and 14.3% of the homes' samples to 12.2 and 12.6%, and the prefetch took 4.7 and 4.2%.

## The heap trim

`malloc_trim` holds the allocator's lock, so running it on another thread would not have helped. The trim now allocates the free memory in blocks, discards their pages with `MADV_DONTNEED_LOCKED`, and frees them.
It also no longer unlocks the heap. A C program with a locked heap of freed 28 KiB blocks, CPU time of three runs:

| free heap | `malloc_trim`: lock held, ms | `munlock` before it, ms | in blocks: longest step, ms | resident afterwards, MB: `malloc_trim`; blocks |
|---|---|---|---|---|
| 16 MB | 2.1, 2.7, 2.7 | 1.4, 1.4, 2.0 | 0.18, 0.35, 0.18 | 1.6; 1.8 |
| 500 MB | 87, 84, 87 | 56, 45, 49 | 0.34, 0.44, 0.29 | 2.1; 7.9 |

## Bugs that sharing caused

[A flood delayed the other arrays](bugs/flood-delayed-the-other-arrays-of-an-enclave.md), and [a shared queue kept fragments of an ended member](bugs/queue-kept-fragments-of-an-ended-member.md).

## Two lanes by default, and the tail during a refill

An idle Zen 3 VM with 32 vCPUs, 3 million sectors, 20,000 updates/s from the attach, so during the signer's background load. Three enclaves of every array are killed near the end of the second second, or paused for 2 s.
The build has [runs and the faster cipher](refill.md#runs-and-the-roofline-per-sector). One run per row, and at most 0.3 cores were stolen.

| | full redundancy, s | p99 of seconds 2 to 6, ms | slowest call, ms |
|---|--:|---|--:|
| 1 lane | 4.97 | 7.6, 4.9, 7.9, 5.8, 5.5 | 14 |
| the homes' scheduling groups at nice 19 | 4.95 | 7.7, 5.6, 5.1, 5.4, 5.8 | 11 |
| the homes' lanes with a time slice of 100 us | 4.86 | 30.3, 6.2, 4.7, 4.8, 3.5 | 46 |
| a yield after each busy iteration | 4.81 | 11.5, 4.3, 4.6, 4.4, 3.9 | 17 |
| the homes on CPUs of their own | 4.63 | 7.1, 4.0, 4.8, 4.9, 5.4 | 14 |
| twice the ranges and arrays | 4.87 | 10.7, 8.3, 5.2, 4.8, 5.3 | 17 |
| **2 lanes** | 3.71 | 10.0, 6.6, 5.4, 6.0, 5.2 | 17 |
| 2 lanes, twice the ranges and arrays | 3.19 | 30.8, 8.5, 7.3, 6.0, 4.5 | 47 |
| 1 lane, paused | | 6.4, 5.5, 8.8, 1.6 | 16 |

**Wrong guess: that the tail was the signer's threads waiting behind the lanes.** No priority, yield or separate CPUs moved it beyond the noise, so none was kept.
Timestamps in the load generator split each update at its read. By 100 ms, the reads' p99 was 2.3 to 2.6 ms and the commits' 3.0 to 4.2 ms before the pause, and about the same during a refill. So most of the tail is that of a cold start, with or without a failure.
The kill adds a commit p99 of 5 to 8 ms for about 300 ms, in which three processes exit and start, and the cache array seals and refills. The end of a pause adds about as much while three cache members catch up. Neither was split further.

A later build on another such VM, with up to 0.4 cores stolen for 2 lanes and 0.7 to 3.9 for 1, so the comparison favors 2:

| | full redundancy, s | worst second's p99, ms | slowest call, ms | surviving homes' CPU time, s |
|---|---|---|---|---|
| 1 lane | 4.97, 5.22 | 12.7, 12.7 | 19, 19 | 43, 41 |
| 2 lanes | 3.77, 3.96 | 8.3, 7.9 | 18, 19 | 41, 42 |
| 1 lane; 2 lanes, without the background load | 4.57; 3.71 | 9.2; 9.3 | 23; 17 | 37; 40 |
| 2 lanes, paused | | 8.0 | 14 | |
| 2 lanes, a rolling upgrade of 40 s | | 11.6, and mostly 3 to 5 | 18 | |

**Wrong guess: that the background load takes half of the survivors' time in a refill.** It takes 5 cores while nothing refills, but the refill is no faster without it. With the cold reads, a sector still takes about 12 us on Zen 3, against 13 to 14 with the load.
Two lanes may cost the healthy cold start something: in one run each, the load ended a second later, and the enclaves took 6.3 cores instead of 5.7 over the first 8 s.
The enclave chooses the count, because a host does not know the homes' size when it starts founders.

A joiner's table is now backed from its first range on. Before, a restarted enclave started 64 such threads within half a second. That was not timed by itself.

## The wakeups that remain

A busy Zen 5 VM, 12 CPUs, 20,000 updates/s on sectors in memory, before the change below:

| | wakeups/s per enclave | cores of 13 |
|---|--:|--:|
| cache members | 2,250 | 1.97 |
| home enclaves | 340 | 0.38 |

A cache member wakes once per round, which a commit needs. A home enclave woke three times per write-back: for the entry, for `commit` and for `stable`. The writers now send both notices at multiples of half their delay, so the homes share them.
Afterwards, on an idle Zen 3 VM, the homes had 94 wakeups/s each and 0.11 cores. The cache members had 4,240 each, because the signer's rounds had become shorter, and 3.24 cores. **So the target of 2 cores is missed**, by the cache members alone, at 59 us per wakeup.
The scrub and the timers did not show in the profile.

**Not built: acknowledging before the committed entries are applied.** Applying is about a tenth of a wakeup, 5 us, and deferring it needs a timer pass that costs nearly as much. The cells and labels of all entries are prefetched together instead.

`perf record -p` charges its own timer to `finish_task_switch` at each switch. That is probably most of the 20% that [the earlier profile](shared-sessions.md#measurements) gave to it: a profile of all CPUs has about 1%.

## The cache members on few CPUs

A wakeup's profile is flat: 42% kernel, and no function of the enclave above 3%. Without the wipe of the stack it took 50 to 58 us instead of 57 to 61. Confined to 4 CPUs, which then rarely idle, it took 44 to 45 us, but the members woke more often.

An idle VM with 32 Zen 3 vCPUs, the loaded volume, 20,000 updates/s for 4 s, and `taskset` on the 13 cache members, which do not poll:

| CPUs | all enclaves' cores | p50, us | p99, us | peak, thousands/s |
|--:|---|---|---|---|
| **32** | 3.65, 3.68, 3.69, 3.81 | 531 to 583 | 1,152 to 1,292 | 232, 215 |
| 3 | 2.91, 2.96 | 566, 539 | 1,819, 1,664 | |
| 2 | 2.28, 2.32, 2.34, 2.34 | 555 to 653 | 1,693 to 1,886 | 165, 158 |

A member that waits for a CPU takes several entries per wakeup. That nearly meets the target of 2 cores, for half as much p99 again and a quarter of the peak, so **the default stays, and the target is missed**.
The cost is the number of wakeups, which the signer sets: fewer rounds, or entries that reach three members late, are the remaining levers. The first also trades the p99.
