# A distant member could not leave, and kept sealing its array

Found by a model tester of the core, on real processes. `move` from a host with a round trip of 250 ms timed out after 43 to 84 seals of an array.

Only the leaver's own proposal can contain its leave or handover. Its `Prepare` sealed the others, which yielded for 40 to 80 ms and then decided an unchanged record.
Each record reset every backoff, so the next attempt ended the same way.

A member now counts, for each proposer, the segments in which another one replaced it after a timeout, and quadruples its yield time for each (`member/proposer/preemptions.rs`).
The yield time is at most 2 to 4 s, and a count expires 30 s after it last rose.

Two other options were not built. A round trip in `Prepare` needs a new message format. Repeating `Prepare` as a heartbeat needs none, but fails on a link with more than 40 ms of jitter.

`a_distant_member_leaves` and `a_distant_member_hands_over` allow 7 seals at 30 to 450 ms. Before the fix, both needed 41 at 120 ms.

Cost: a few seals still fail first. If a preempted proposer dies in a seal within 30 s, the others wait up to 4 s.

At first the yield time doubled, up to 1 to 2 s, and a leave had two round trips between `Level` and `Accept`. At 900 ms it needed 9 seals, and at 1,500 ms it never ended.
The leaver now repeats its `Prepare` with the second count of the margin, which renews the yield time in every release. With that and a higher limit alone, 1,500 ms still took over 60 s, so the time also grows faster.
`a_member_with_a_round_trip_of_1500_ms_leaves` shows it. Writes wait for three and a half round trips in the seal that succeeds. Above 2 s, a proposer abandons its own phases.

## With a full table

That test has 16 sectors. With 47,000, the [tag check](leave-ignored-damage-found-by-its-level.md) took 46 round trips. And a distant member's first probes of each segment time out, which counted as a refusal and discarded the check.

A peer's window now follows its round trip, from 8 to 128 requests. That alone did not finish within 60 s. The leaver also keeps its raised timeouts after a preempted seal. Keeping the check across refusals [was unsafe](leave-used-a-stale-tag-check.md).
Test: `the_tag_check_of_a_home_of_47000_sectors_ends_at_a_round_trip_of_1500_ms`. No real link of that length was tested.

## Later

Protocol version 6 has the round trip in `Prepare`, so the first seal succeeds and the count covers only jitter ([seal-pauses.md](../seal-pauses.md)).
