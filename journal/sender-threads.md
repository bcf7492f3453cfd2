# One sender thread against several

The sender threads no longer depend on the rate: see [one-owner.md](one-owner.md). b8009caf has the design below.

**Problem.** The cache array's thread encrypts, encodes, seals and sends every write. Sealing, copying and `send` are about half of its time, and it saturates near 50,000 writes/s.

**Design.** A link's sending half is lent to a sender thread as a `SendJob`, with the messages that wait for it. The cache thread keeps the writer and all receiving, and does not wait for the job.
Giving each thread its own `Endpoint` was rejected on paper: it adds two thread hops to every commit, also at low rates.

`ramvault bench --op write`, one value per run; `polling-and-affinity.md` has the method.

| writes/s | sender threads | p50 us | p99 us | cores |
|--:|--:|---|---|---|
| 20,000 | 0 | 542, 376, 453, 554 | 1,377, 927, 1,039, 1,691 | 4.7 |
| 20,000 | 2 | 293 | 727 | 6.6 |
| 20,000 | 4 | 268, 286, 341 | 708, 956, 2,589 | 8.6 |
| 50,000 | 0 | 1,439 | 8,607 | 4.8 |
| 50,000 | 4 | 478 | 1,646 | 9.4 |
| 100,000 | 0 | overloaded at 79,000/s | | 16.5 |
| 100,000 | 4 | 1,914 | 14,959 | 10.2 |
| 200,000 | 8 | overloaded at 153,000/s | | 20.9 |

**Decision.** They are used from 30,000 writes/s. At 20,000/s they would exceed the budget of 6 cores and still miss 0.5 ms. `--sender-thread-rate 0` uses them always, and `--sender-threads 0` never.

## Encoding and completions on the same threads

With only the sends moved, 100,000 writes/s was partly refused. An entry's encoding needs nothing but its sequence number, so it became a job too, and entries enter the log in order as jobs finish.
The simulator finishes jobs late and out of order. One queue serves all threads, so a send does not wait behind one thread's encoding.

One run each, on the Zen 5 VM with 3 million sectors:

| writes/s | configuration | p50 us | p99 us |
|--:|---|--:|--:|
| 100,000 | all of it | 998 | 5,003; 1,600 to 1,900 after the first second |
| 100,000 | encoding on the cache thread | 1,704 | 22,687 |
| 200,000 | all of it, 6 threads | 861 | 3,053 |
| 200,000 | 4 threads | 1,379 | 4,491 |
| 200,000 | callers woken by the cache thread | 1,628 | 7,875 |
| 200,000 | 6 open entries instead of 3 | 1,287 | 5,027 |
| 200,000 | 32,768 lines instead of 65,536, 4 threads | 13,207 | 80,831; it fell back to direct writes |

The last three of the 65,536-line runs had 0.3 to 0.5 cores withheld by the hypervisor, or followed a run that left its lines dirty, so their gaps are upper bounds.

**Cost.** Six polling threads take six cores from 30,000 writes/s on, although two would do up to about 80,000/s.

**What limits it.** The cache thread, at about 4.5 us per write: the volume's state machine with its write-back, 13 acknowledgments per entry, and waking the home threads. Its profile is flat.
