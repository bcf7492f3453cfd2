# A suspect read is refused before its timeout

Found by the simulator (seed 4102701638), on a 4+1 array with `read_batches` 1. The read fails as `Unavailable`, and gives no wrong answer.

1. A partition keeps six entries from member 0, and the host corrupts the cells of member 2.
2. The partition ends. A read fails to decode, so its batch is suspect and needs member 0.
3. Member 0 defers the read. It leaves the gap to the writer for up to 300 ms (`WRITER_DELAY_FACTOR`), while the writer's retransmission is still in the backoff from the partition.
4. Suspect batches fill the read window, and other reads are queued. After `SUSPECT_RETRY_COUNT` retries, here 152 ms, the writer refuses the read, although `read_timeout` is 5 s.

Without the early refusal, the seed passes. That refusal keeps lost sectors from blocking all other reads. The default window has 16 batches, and all must be suspect.

The volume repeats a caller's read after that refusal, so it reached only the other readers of an array, such as scans and listings. Seed 4120222452 had the same cause.

**Fix.** Such a batch moves its reads to the end of the queue, under their old deadlines. Ending the writer's backoff would not have helped the second seed, whose member waited in its own.

**Cost.** While other reads are queued, a read of a sector that only a silent member could complete is gathered again until its timeout. It can outlast that by its time in the queue, which delays no call, because each has its own deadline.

Test: `a_suspect_read_in_a_full_window_waits_for_a_lagging_member`. It is scripted, with a partition as the lag.
