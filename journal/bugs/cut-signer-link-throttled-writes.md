# One cut link to the signer paused most writes at a reduced spare limit

**Found by** a model tester of the core. With a limit of 1,000 and 6,000 writes/s, over half of the calls failed while the signer could not reach one host.

**Cause.** That member learned `commit` only from the exchange of status, which began once `stable` had stood still for 500 ms. After its catch-up it reported only to the writer. So the array took about one limit of writes per exchange.

**Fix.** With spare memory over three quarters full, the first exchange follows after 20 ms. A member that has not heard the writer for 500 ms reports each step of its catch-up to its peers.

**Test.** `a_member_that_only_the_writer_cannot_reach_causes_no_long_pause`. The tester's case went from 84,053 failed calls of 122,374 to none, and has none without a cache array either. The longest call took 754 ms, on a loaded machine.

**Cost.** Up to 50 exchanges per second under spare pressure, and 12 small messages per step of such a catch-up. Writes can still pause briefly.
