# A read timed out behind a member's backoff

**Found by** the simulator, with seeds 1300004086, 1400031471 and 1400073412.

**How it showed.** With 3 slots down and no other fault left, a read with a timeout of 500 ms failed.

**Cause.** It needed a lagging member, whose requests for catch-up had been dropped earlier. The next one was 1 s away. In the second seed a seal needed that member.
In the third, no request was dropped: members had asked for the spares of an entry that too few of them held. The others got it later, and a seal then needed those spares.

**Fix.** A read that the member must defer, or a `Level`, shortens that backoff to 250 ms, or to four times the latency of its last request. Large replies still postpone the retry.

**Tests.** `a_waiting_read_shortens_the_backoff_of_a_catch_up`, `a_level_shortens_the_backoff_of_a_catch_up` and `a_level_shortens_the_backoff_that_an_undecodable_entry_has_left`.

Later commits changed the schedules of those seeds. So the last two were rerun on 09f6b11, where they fail, with only the rule for a `Level` added. Both pass.
The third is identical up to its `Level`, which 8 members then answer after 250 ms instead of waiting about 950 ms. Without that rule, both tests of a level fail.

**Cost.** Up to four requests per second from a member that reads or a seal wait for, instead of one.
