# Three timers that an outage had raised delayed later reads

**Found by** the simulator, on 013136f. In each seed the faults had stopped, a read quorum answered, and a read with a timeout of 500 ms failed.

The tests are in `schedules/backoffs.rs`.

## A pause counted as latency

Seeds 1700402630 and 1700924073. A member's clock jumped between its request for catch-up and the first reply. It took 250 ms for the latency, so even its [shortened backoff](read-waited-for-a-catch-up-backoff.md) was 1 s.

**Fix.** It discards a sample that exceeds the timeouts of both attempts, unless it had postponed the retry itself.

**Test.** `a_pause_of_a_member_does_not_count_as_the_latency_of_its_catch_up`.

## One large reply postponed the retry of lost ones

Seed 1700766159. A large reply [postpones retries](catch-up-never-ended-on-a-slow-link.md) by twice the request's age, which included the outage, for up to 5 s. No other reply was on its way.

**Fix.** In place of the postponed retry, a listed member probes the peers that have not answered. A link keeps its order, so it asks again each peer whose `ProbeReply` arrives first.

**Cost.** One probe per unanswered peer and postponed retry.

**Test.** `a_large_reply_after_an_outage_does_not_postpone_the_retry_of_lost_ones`.

## Failed probes prolonged a seal

Seed 1700719444. Probes that failed in a partition raised the backoff for competing ballots to 1 to 2 s. A delayed `Prepare` of an abandoned ballot then sealed the voters, and each yielded for that long.

**Fix.** Failed probes count only up to 3, as far as they raise the timeouts of a phase. That yields for 320 to 640 ms. Failed ballots count as before.

**Cost.** A voter without a quorum probes more often.

**Test.** `failed_probes_do_not_prolong_the_seal_of_an_abandoned_ballot`.

## The seeds

All four pass on 013136f with only these fixes. The first three are identical until after the faults stop. The last diverges earlier, so only its scripted test is evidence.
