# A lagging member waited 5 s for dead sources (partly open)

Found by the simulator: seed 27010415471 on 9a66ad0d, the last refused read that was not traced. The read fails as `Unavailable` although a read quorum answers, and gives no wrong answer.

1. A member is paused or cut off for seconds during a catch-up, and then gets a large reply. It takes the delay for a slow link, and postpones its retries by twice that time, at most 5 s.
2. Its next request goes to one peer more than decoding needs. Some answer at once, and others have died.
3. The hold also postpones the request to the remaining peers. The member only probes the dead ones, and a read that needs it waits.

**Fix.** The hold no longer delays a request to the peers that were not asked, once the first attempt has had a reply and then none for twice as long as that one took. On a slow link the replies follow each other sooner than that.

Ending the hold at every fast reply was rejected, because a slow source among fast ones would then get [repeated requests](catch-up-congestion-collapse.md).

If the attempt is not yet overdue at its first timeout, it is checked again 250 ms after a read or a seal needs the member. Without either, the member still lags until the hold ends.

**Cost.** Beside slow sources, a part can be requested once from the remaining peers.

Test: `a_large_reply_after_an_outage_does_not_postpone_the_replacement_of_dead_sources`. Its read took 4.96 s of virtual time, and now takes 19 ms.

## What stays open

If the live sources' first replies are withheld for 100 ms, the read still takes 4.86 s. Probably the member's probes make it repeat the request to them, and a repeated request's reply sets no `arrival_time`, so the attempt never becomes overdue. That was not traced, and no fix was tried.

`dead_sources_are_replaced_although_the_first_replies_of_the_others_are_late` is expected to fail.

## What the simulator still excuses

After the faults, the array workload repeats a read that expires [during a seal's backoff](simulated-read-expires-during-a-backoff.md), but only within the default `read_timeout`. The volume workload repeats a call that times out during the final outage. A million seeds of `ddefd440` had no other refusal.
