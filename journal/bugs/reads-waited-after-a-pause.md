# Reads waited for seconds after a pause

**Schedule.** Three members pause for 1 s. As they resume, three others die, so every read needs the three that are behind. No answer was wrong.

**Causes.** Virtual time showed five waits, each hidden behind a longer one:

1. Catch-up of a long gap started after a random time of up to 1 s.
2. Its timer stayed 300 ms away after the writer had reported that it would not fill the gap.
3. Its first request went to a few peers, dead ones among them.
4. The member dropped a read that it could not answer yet, and the signer's retries back off.
5. The resumed members acknowledged their whole backlog. Those samples compounded in the signer's round-trip average, which sets the retry timeout.

**Fix.** Each wait is removed. [../repair-budget.md](../repair-budget.md) has the cost of each, and `tests/simulator/fault_latency.rs` keeps the schedule.
