# Reusing cache lines instead of discarding them

Since [hot-sectors.md](hot-sectors.md), a clean line waits for its reuse at any rate and without a time limit.

**Problem.** When a home committed a write-back of 64 sectors, the writer sent the cache array 64 discards in one entry. At 20,000 writes/s that is up to
15,000 discards per second. Each costs a member about as much as a write, and the members that share a CPU handle the entry one after another, while commits wait.

**Options.** Smaller release batches keep the total work. Never releasing would keep every written sector on the cache path and make each attach load every line.
The chosen one keeps a clean line for up to 125 ms and releases it directly before the next write that needs a line. That write takes the same line, and the array writer
keeps only the last write of a line in an entry, so no discard is sent. The release code and its safety rules are unchanged. The simulator draws both settings.

It applies from `line_reuse_rate` (2,000 writes/s) and only while lines are plentiful, so an idle or a bulk-loading volume releases at once.

**Result.** At 20,000 writes/s, one run without it had a p99 of 1.40 ms, and the two runs with it in the same series 1.38 and 0.93 ms. Before the signer's threads were separated, the
two were equal (3.59 and 3.55 ms). So the guess that the discards caused the tail was wrong, and the gain is within the noise. It stays on because it only removes work.
`polling-and-affinity.md` has the method.
