# Standbys multiplied the repair budget

**Found by** accident. A test killed the enclaves of 3 of 13 machines every 4 s at 20,000 updates/s. After 30 s, 166,939 updates failed within 12 s, as overloaded or with an unknown outcome. No answer was wrong.
A partition of 3 machines that outlasted the grace period showed the same: 12,574 refusals.

**Schedule.**

1. A host starts one home's joiner per 100 ms, so the last 20 arrays never got one between two kills. Their slots counted as down, and the grace period ended.
2. Standbys started on the 10 surviving hosts. Restarted members refill the same arrays on each host and share their ranges. Standbys refill different ones, and each host opened its own 24.
3. With 10 voters, every read needs the slowest machine. Its reads went from 15 ms to 250 ms, and the cache array's next seal did not end for seconds.

The trace has the signer's side only. Step 2 follows from the time, which is exactly one grace period after the first kill, and from the sessions that the signer then opened.

This is the shape that [an earlier failure](slow-peer-opened-the-repair-budget.md) was guessed to have: many arrays at once, queued at one slow survivor.
With the budget held, none of about 50 other kills failed an update, although the slowest survivor answered in up to 140 ms.

**Fix.**

- A host uses the fraction of the budget and of the start rate that its arrays are of all arrays under repair. It counts them in the heartbeats that healing already collects, including the slots whose grace period is about to end.
- A slot that only waits for its turn to start does not count as down.

[../repair-budget.md](../repair-budget.md#standbys) has the figures.
