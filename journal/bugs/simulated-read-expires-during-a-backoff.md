# The simulator requires a read within 500 ms of the last fault

**Found by** the simulator, with seed 2010001799 on 6e316a7. The seed also fails on 3f0c260.

**How it shows.** `progress: without faults, sector 0 read as Err(Unavailable(..))`, although a read quorum of voters answers.

**Cause.** A partition leaves two members of a (4, 2) array sealed, and their probes fail. The final outage leaves four voters, so a read needs both, and a sealed member answers none. Both sent their last probe before the faults stopped, and are in their backoff. The array workload submits its final reads at that instant, and this seed's `read_timeout` is 500 ms. The workload lets no such read fail, whereas the volume workload repeats a call that times out during the final outage. The default `read_timeout` is 5 s.

Seed 2021587825 on b7a330c fails the same check (`ramvault simulate --seed 2021587825 --trace`). Dropped catch-up replies have stalled a seal for 7 rounds. Two of the four remaining voters repeat their catch-up only 472 ms after the faults stop, and have just got their answers when the read expires.

Seed 27009122482 on 7d9eefd is a third case. The proposer was asked to hand over, and its probe had backed off to 640 ms during a partition. A read quorum answered, but it waited out that timeout for the two dead members that its margin needed.

**Fix.** The workload repeats a final read that was refused while a read quorum needed a sealed voter, or within 5 ms of that. The repeats must succeed within the default `read_timeout`. Repeating every read with a short timeout was rejected, because it would have hidden [a bug of the writer](read-expires-before-its-hedge.md), whose seed still fails under this rule.

**Test.** The three seeds pass on 7d9eefd with this change. `a_read_outlasts_the_backoff_of_members_that_were_sealed_in_a_partition` scripts that state with the default timeouts: after partitions of 0.1 to 5.9 s, the read takes at most 1.4 s.
