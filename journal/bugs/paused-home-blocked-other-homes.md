# A home that paused at its spare limit made the calls of other homes fail

**Found by** a model tester of the core. With one member of home 0 paused, transfers into a sector of home 1 made 1,395 of 1,501 writes of that sector time out. With 5,000 writes/s to home 0, a third of the calls of home 1 were `Overloaded`.

**Cause.** A paused home still answers reads, so it counted neither as silent nor as unavailable. Its writes kept their locks, and their share of `max_open_operations`, until they timed out.

**Fix.** After a fifth of `operation_timeout`, the scan of the lock queues treats a paused home as silent for the sectors that can get no line. It also fails the newest waiting writes beyond half of `max_open_operations`, for a paused cache array too.

**Tests.** `a_paused_home_locks_no_sector_of_another_home` and `the_writes_of_a_paused_array_keep_at_most_half_of_the_open_operations`. In both of the tester's cases, all 3,002 calls of home 1 succeed, within 266 ms.

**Second fix.** At 60,000 writes/s, the other half filled between two scans, and 1,335 of 3,001 calls of home 1 failed. The scan now also runs after each eighth of `max_open_operations` is admitted (`a_burst_of_writes_to_a_paused_home_refuses_no_call_to_another`).
In five runs on an overloaded machine, 0 to 354 calls still failed. The likely cause is that calls count toward the limit while they wait for the volume's thread, which was often waiting for a CPU.

**A regression.** At first every locked operation counted as waiting for a paused cache array, so updates that would have gone directly to their homes failed. A model tester found it. Only blocked writes and those queued behind them count now (`a_paused_cache_array_fails_no_update_that_waits_for_its_home`).

**Cost.** Those writes fail as `Unavailable` before their timeout, although the pause might have ended in time.

**Third fix.** Above about 16,000 writes/s, the first second of a pause took all open operations, because the last eighth was kept only from a home that answered nothing. It is now kept from the writes of a paused home too (`the_first_second_of_a_pause_refuses_no_call_to_another_home`). With the default limit of 65,536, that eighth also holds the calls of 136 ms at 60,000/s while the volume's thread waits for a CPU.
