# One sender thread against several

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

**The target of 200,000 writes/s at a p99 of 2 ms is missed.** Encryption, encoding and the volume's events remain on one thread. Forcing the load to the homes instead gave a p99 of 25 ms at 100,000/s, and fell behind at 200,000/s.
The next step would be to encode each slot's shards in its sender thread, directly into the frame.

Overload is bounded: an offered 1,000,000 writes/s gave 144,000/s, and `overloaded` errors only.
