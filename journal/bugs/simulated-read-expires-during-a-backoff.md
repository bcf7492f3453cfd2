# The simulator requires a read within 500 ms of the last fault

**Open.** The simulator's check is wrong.

**Found by** the simulator, with seed 2010001799 on 6e316a7. The seed also fails on 3f0c260.

**How it shows.** `progress: without faults, sector 0 read as Err(Unavailable(..))`, although a read quorum of voters answers.

**Cause.** A partition leaves two members of a (4, 2) array sealed, and their probes fail. The final outage leaves four voters, so a read needs both, and a sealed member answers none. Both sent their last probe before the faults stopped, and are in their backoff. The array workload submits its final reads at that instant, and this seed's `read_timeout` is 500 ms. The workload lets no such read fail, whereas the volume workload repeats a call that times out during the final outage. The default `read_timeout` is 5 s.

Seed 2021587825 on b7a330c fails the same check (`ramvault simulate --seed 2021587825 --trace`). Dropped catch-up replies have stalled a seal for 7 rounds. Two of the four remaining voters repeat their catch-up only 472 ms after the faults stop, and have just got their answers when the read expires.

**Test.** `seed_2010001799_keeps_every_invariant`, which is expected to fail. `a_read_outlasts_the_backoff_of_members_that_were_sealed_in_a_partition` scripts that state with the default timeouts and passes: after partitions of 0.1 to 5.9 s, the read takes at most 1.4 s.

**Not tried.** Let the array workload repeat an `Unavailable` final read if `read_timeout` is at most 1 s, within the limit of 30 s.
