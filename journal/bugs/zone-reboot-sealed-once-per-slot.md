# A zone's reboot sealed once per slot

**Found by** a model tester of the limits, on real processes.

**How it showed.** Five machines rebooted at 20,000 updates/s. The cache array installed five records in a row, each stalled the signer for 130 to 390 ms, and up to 1.3% of the calls were refused.

**Cause.** The five candidates were ready together, and a record swapped only one. The next seal came before the writer's backlog had drained.

**Fix.** A record lists every promised candidate. A voter asks for no promise while another silent slot's candidate is still filling, for at most `status_timeout` and one further request, and not under spare pressure.

## Why it is safe

- Each swap has its own `SwapProof` and `RemovalProof`. The removed members did not answer a probe that a read quorum of voters answered, so that quorum stays, as it does for several joins. The level counts none of the removed members.
- Each candidate claims its domain's capacity in the new record, so two cannot take the same.
- `swapped_slot` names only the first swap. A new field would be dropped by a signer of 0.4.0 that passes the record on. Instead, any voter that a record with a `swapped_slot` replaces [waits for a blocking quorum](swap-record-dies-with-its-proposer.md). An incumbent of another release may lack that rule, so it is swapped only as `swapped_slot`.
- A candidate of any release already votes at once if a record lists it and it has sent no `Join`.
- The old rule was meant to limit the cost of a machine that dies with several candidates. It only narrowed a window: the same death just after the last swap cost as much, and the domain limit bounds both.

**Result.** At a quarter of that load and bandwidth, on 4 shared CPUs, three reboots took 4 or 5 seals each, and 2,704 of 255,119 calls failed. They now take 1 or 2, and none failed. That is one run each.

**Cost.** A swap comes up to 1 s later beside a slower candidate. A member that a `Join` replaces in the same record as a swap also waits for the blocking quorum before it exits.

**Tests.** `the_candidates_of_a_rebooted_zone_share_their_seals`, `a_ready_candidate_waits_briefly_for_one_that_is_still_filling`, `each_incumbent_stays_until_a_record_with_three_swaps_would_survive_three_crashes`, `each_incumbent_of_another_release_is_swapped_by_its_own_record` and `the_standbys_of_one_record_share_the_capacity_of_their_domain`.
`a_partition_that_standbys_healed_and_three_crashes_lose_nothing` now holds back the other standbys' offers to reach one, two and three swaps.
