# A read expires before it has asked every voter

**Found by** the simulator, with seed 2020096828 on b7a330c. The seed also fails on 3f0c260.

**How it shows.** A read with a `read_timeout` of 500 ms fails as `Unavailable` after 827 ms, although a read quorum answers within 1 ms. `ramvault simulate --seed 2020096828 --trace` shows it.

**Cause.** Replies that were held for up to 1.3 s have raised the writer's estimate of the round trip. Then two members die, without a disconnect. A full batch asks only a read quorum, which includes a dead member. `schedule_hedge` in `writer/read.rs` asks the others after three estimated round trips, and limits that by no deadline. Neither is the first retry limited. So the batch is first looked at after its deadline, and fails without having asked the last live voter.

**Extent.** In this seed a full batch is 1 sector, by default 128. With the default timeouts and limits, a script that held the replies for 1 to 20 s and then killed a member delayed the reads by at most 380 ms, and failed none.

**Workaround.** Repeat the read.

**Fix.** The hedge waits for at most half of `read_timeout`, and the first retry for at most all of it.

**Test.** `a_full_batch_asks_the_remaining_voters_before_its_deadline`.
