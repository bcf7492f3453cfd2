# The simulator counts a pending swap as a lost array

**Found by** the simulator, with seed 2020644438 on b7a330c.

**How it shows.** `ramvault simulate --seed 2020644438 --trace` fails with `durability: a sector got more than loss_tolerance faults without the adversary`. That assertion also fails if the run has classified an array as lost, which is the case here.

**Cause.** An incumbent of a (4, 1) array decides its handover, and every copy of that record is dropped. It [remains a voter of the old segment](swap-record-dies-with-its-proposer.md), and keeps the record to send it again. Then another member is killed. `lacks_read_quorum` counts only the voters of the new record, which are 3. `can_deliver_newest_record` sees only installed records and pending messages, so between two retries the record seems to have died. `wait_for_recovery` therefore gives up at step 2919, 24 ms after the faults stop, and the run ends 1,000 steps later.

Those steps show the recovery: the successor votes 18 ms later, three signers attach in turn and commit, and the killed member's joiner refills every range and votes. No check of a step fails. The final check of all sectors is skipped.

Seeds 2021743633 and 2021672517 give up in the same state of a (4, 2) array, at the step at which the faults stop. In the first, all six slots vote 8 ms later. The second ends after 111 ms, before the incumbent's next retry. Its incumbent, successor and three other voters are alive, but it shows no recovery.

Five of 3 million seeds fail in this way: 2020644438, 2021672517, 2021743633, 2022113483 and 2022659270. With a temporary wait of 10 s at the start of `wait_for_recovery`, all five recover and pass the final check of every sector.

**Fix.** `can_deliver_newest_record` also counts the record that a live incumbent keeps, so the run waits for the recovery and then requires it.

**Test.** `an_incumbent_that_keeps_the_record_of_its_swap_is_no_loss`. The five seeds pass on 7d9eefd with this change, including their final check.
