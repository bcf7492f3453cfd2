# Waiting standbys split the voters for ever

Found by the simulator (seed 954) as soon as its final outage [needed standbys](spare-pressure-vacated-live-members.md) to end a pause of the writes.

A voter holds `stable` for a limited number of candidates, and a standby begins only with 10 holders. At that cap, voters kept whichever standbys had asked first. Each standby renewed its holds, and none ever had 10.
The production cap is only reached with several candidates per slot.

At the cap, a candidate with a lower key now displaces one that has not reported a position. No record can list that one, so dropping its hold is as safe as an expiry.

Seed 845 then showed a successor that filled its incumbent's cap while it waited for a margin that only the excluded standby could give. A member's own successors now have a separate cap.

Tests: `standbys_that_split_the_voters_at_the_candidate_cap_both_vote` and `a_successor_at_the_candidate_cap_does_not_exclude_a_standby`.
