# Supervising shared enclaves

**Problem.** The supervisor had one type for a process and its member, and every rule ended in SIGKILL. With 64 members in a process, one array's replaced member could be another array's fourth loss.
A Nitro machine also runs at most 4 enclaves, so a successor can no longer start beside every member.

## Two types, one lock

`Enclave` is the process: its connection, silence, evidence, listeners and exit. `HostedMember` is a handle to one entry in it. A port has enclaves, and a slot has members, so the rules for leaving, prefill, memory and the repair budget kept their code.

| option | why not |
|---|---|
| A mutex per member | The proof that an enclave is silent must be checked together with all its members, and with the socket |
| A thread that owns each enclave, with channels | The literal layout would have 845 threads, and a task limit would then stop supervision |
| `CreateMember` also for one member | A dedicated successor takes its port within a millisecond because the incumbent exits by itself, also without a daemon. And enclaves of 0.3.0 know only the boot member |

So the kinds differ in how a request is wrapped, and in who ends the process. A dedicated enclave never gets a second member: when a conversion gives its port more slots, it is replaced like any other. That costs one more copy of one member, and saves a third kind.

The old code wrote each request whole or dropped it. 64 assignments exceed the socket's buffer, so there is now a bounded queue. It needs no `EPOLLOUT`, because a full buffer means that a response will come.

An enclave lists its members by array id, because an index means nothing once it serves several volumes. **Wrong guess: that the layout could always translate that.** When every host has lost its state file, the commands need the members' reports before they publish a layout again. So a member's socket name also has the host's index.

## When a process may be killed

The old rules now give a member a proof, and one function kills. A proof is final (never assigned, or replaced in a known occupancy), or holds while the enclave has been silent since some time (a candidate). An enclave's proof is the weakest of its members'.
An enclave that answers is never killed: it wipes the member.

The published socket names look like a complete list of members, but another user can take a name first. `/proc/net/unix` can also skip a line.
The first rule killed an adopted shared enclave only after it had listed its members once. Then a hung enclave whose daemon restarts kept its port forever, and four tests of healing failed.
Now the enclave also publishes the number of its members, and withdraws it during an assignment. The list is complete if both agree.

## One spare address

Each step of a replacement is derived from the listeners that the enclave reports, so there is no file, and a restarted daemon continues.

**Wrong guess: that the builds say which of a port's two enclaves remains.** Three cases keep both forever, and with them the spare address:

- A hung enclave resumes after some of its members were replaced. Both have the layout's build, and each has voters.
- The successor hangs after some members have swapped. Its voters need replacements before it may be killed, and only the old enclave can run them.
- An upgrade stops midway, and the next one names a third build. Neither has it, and a third enclave would be the machine's fifth.

In each, one enclave is *retained*, and the other's members hand over to it with the usual margin. The one at the primary address wins, because its build is known to work. Stopping the voters first would be shorter, and would give up redundancy.

A member is asked to leave only while its successor has a site. Otherwise a member that stops first could wait for the whole upgrade of another enclave. For the same reason a slot without a site gets none of the successors' memory, which would deadlock the port that has the spare address.

A run of 160 s upgraded 32 homes and the cache array under 1,000 updates/s, through 9 builds. Meanwhile it killed the daemon 10 times, the command 13 times, an old enclave 7 times and a successor 3 times. No call failed, and all 100,000 sectors verified.

**Open:** if both enclaves of a port hang, neither has a proof ([bug](bugs/two-hung-shared-enclaves.md)).

## The restart of three enclaves

The target was full redundancy 2 s after 3 enclaves of every array die, without delaying commits. **It is missed: 5.2 s.**

32 vCPUs with nothing else running, 3 million sectors, 64 homes in 13 enclaves, 20,000 updates/s, a read cache of 49,152 sectors. One run per row. The time is from the first exit to the last new voter, by the host's log. The p99 was about 3 ms before each kill, and no run had an error.

| threads per enclave | arrays at a time x open ranges in all | start interval, ms | last voter, s | p99 of the first second, ms | later seconds, ms |
|--:|---|--:|--:|--:|---|
| 1 | 2 x 24, as with dedicated enclaves | 100 | 5.85 | 11.5 | 4.2 to 6.0 |
| 1 | 2 x 24 | 10 | 5.68 | 7.8 | 3.6 to 6.9 |
| 1 | **4 x 24** | 10 | 5.19 | 12.7 | 3.0 to 6.4 |
| 1 | 4 x 48 | 10 | 5.40 | 9.6 | 3.5 to 5.1 |
| 1 | 4 x 96 | 10 | 4.96 | 10.7 | 2.9 to 4.2 |
| 1 | 8 x 96 | 10 | 5.24 | 13.1 | 4.1 to 8.5 |
| 1 | 16 x 192 | 5 | 5.39 | 15.2 | 4.1 to 7.0 |
| 2 | 4 x 24 | 10 | 4.15 | 20.5 | 6.2 to 11.7 |
| 2 | 8 x 48 | 10 | 3.54 | 13.1 | 9.2 to 11.1 |
| 2 | 16 x 64 | 5 | 3.32 | 15.7 | 11.1 to 11.9 |
| 2 | 16 x 192 | 5 | 3.59 | 32.6 | 17 to 42 |
| 4 | 8 x 96 | 10 | 3.69 | 18.8 | 21 to 23 |
| 4 | 16 x 192 | 5 | 3.57 | 24.4 | 21 to 65 |

**Wrong guess: that the budget was the limit.** With one thread, eight times the ranges change nothing. A second thread saves a third, and a fourth saves nothing more, so the refill's CPU time is the limit, first per enclave and then per machine. Both raise the p99 during the refill two to five times.
Only less work per sector can reach 2 s.

The budget keeps its 24 ranges, which bound the queue on a real link ([repair-budget.md](repair-budget.md#13-machines)). Four arrays and 10 ms cost nothing here, and the interval matters for a small volume:
with 300,000 sectors on a busy machine, the last voter came after 1.7 s with the first row's settings, and after 0.6 s with 8 x 96 and 5 ms. None of this was measured across machines.

## Slow members

Four slow hosts raised the p50 to 156 ms while `status` said healthy.

| option | why not |
|---|---|
| The signer's round trips | They are the cause itself, but `status` cannot ask the signer |
| `TCP_INFO` | The kernel acknowledges for a starved process |
| A member's lag in the log | The reports of a status are taken up to a second apart |
| A member's own times to its peers | A throttled process sends and receives within one time slice, and sees nothing |
| **The median of its peers' times** | chosen. It needs 12 probes per enclave, so hosts survey only 8 enclaves a second, and none without a signer |
