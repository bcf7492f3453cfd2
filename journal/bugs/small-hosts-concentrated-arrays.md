# Small hosts concentrated arrays on the large ones

**Found by** a benchmark on separate machines.

**How it showed.** On 13 hosts in 13 domains, `create --arrays 64 --sectors 3000000` put 98 members on six hosts, 32 on six and 65 on one. Half of the homes and the cache array spanned 7 hosts, so two failures could lose them. `status` was healthy.

**Cause.** The machines were identical, but six offered only 3,323 MiB and the others over 7,200. That is too little for one member of every array with a spare per sector.
A host without capacity was skipped, and any plan within the domain limit counted as fitting. `create` lowers the spare limit only if nothing fits, so it kept the whole reserve and gave up the spread.

The same acceptance had two more forms. On 20 equal hosts, two groups filled one set of 13, and the third took the other 7. And `create --hosts-from` started concentrated groups, and joined running ones.
Release 0.4.0 has the same placement code. Release 0.3.0 also skips a full host, and was not tested.

**Fix.** `check_spread` refuses a group that leaves out more hosts and domains than a tolerance. `plan_widest_spread` finds the least tolerance at which any spare limit and grouping fits, so no volume that fitted is refused.
Groups stop reusing a set of hosts if that concentrates one.

| option | result |
|---|---|
| Refuse a concentrated plan | One full host of 13 would block `create` |
| A limit of members per host | Once the limit must be 2, it permits 7 hosts where 12 are possible |
| Each tolerance and each group count in turn | Over 60 s for 700 homes in groups of 8, on 7 large and 6 small hosts |
| **Bisect the tolerance, and raise the group count by 1/8** | Chosen. At most 2.0 s for that volume, and 1 ms with enough memory |

With ample memory, the plans of 660 fleets and policies (5 to 59 hosts, 3 or more domains) were unchanged, measured before the last row's change.

**Cost.** Such a volume now has a reduced reserve, which can pause writes while a member is silent. Overlapping groups give more combinations of four failures that lose an array, instead of combinations of two.

**What a model tester then found.**

- The first version also refused to add a volume to a running group that was narrower than the fleet now permits. The new group took the enclaves of the running volume's standbys, which fell from 9 to 3, and a dead host no longer healed. That part is undone.
- `--hosts-from` counted 9 unused hosts of one domain as 9, and put a home on 7 hosts, as 0.4.0 does. It now counts at most the domain's limit: `an_added_volume_shares_enclaves_if_the_unused_hosts_are_mostly_in_one_domain`.
- On 7 large and 9 small hosts, the wider plan has no standbys. That stays, because the narrow plan lost data with two failures, and [no plan has both](#spread-or-standbys).
- With a domain of one host, 4,096 arrays took 8 s of CPU on 90 hosts. The search divided the arrays for each group count, also for those that it skipped or that exceed the hosts' enclaves. It now takes 0.06 s.

**Second fix.** If small hosts could not hold their share even at the least reserve, `create` still concentrated an array, and so did `move` and an added volume. `status` checked only the domain limit, and `rebalance` only the loads.
The measure is now the host tolerance: how many hosts, whichever they are, hold at most as many members as the array can lose. `placement/tolerance.rs` computes it, and the best one of a fleet.

| command | rule |
|---|---|
| `create`, also with `--hosts-from` | Refuses a volume below the best tolerance of the available hosts. The search ranks the tolerance above the number of hosts |
| `move` | Refuses a result below both the present tolerance and that of the same plan without limits on capacity |
| `move --dead`, `recover`, a standby, a drain in three zones | Proceeds. Filling a slot that is down adds one member and at most one to any set of hosts, so it never lowers the tolerance. A drain's alternative is a reboot without the members |
| `rebalance` | First moves members of a concentrated array. It enlarges the array's largest domain only if that gains a host failure |
| `status`, the metrics | Report the tolerance. `status` warns if the hosts permit more |

`--allow-concentration` overrides both refusals.

| option | verdict |
|---|---|
| Check each generation at its commit | No. The first layout has no commit, a refusal midway leaves a half-done move, and `convert` passes through concentrated steps. A plan is bound to its generation anyway, and no step of a move is below both its start and its end |
| `status` fails | No. It would fail from the addition of a host until the `rebalance`, and the runbooks wait for it |
| An added volume starts its own group beside a concentrated one | No. That was the first version above, which took the standbys' enclaves |

**Cost.** One full host of 13 now blocks `create`, and a grown fleet may need a `rebalance` before another volume. Beside a lost array, `rebalance` cannot run, so that takes the option.
A `rebalance` does not credit the memory that its own moves free, so full hosts may need a second run. It cannot exchange enclaves between hosts that are all full.

**Tests.** `no_command_concentrates_an_array_without_consent_and_a_rebalance_spreads_it`, `a_dead_host_is_evacuated_although_that_concentrates_an_array`, `the_max_host_tolerance_equals_that_of_an_exhaustive_search`, the tests of `placement/spread`, and `the_spare_limit_is_lowered_before_a_small_host_is_left_out`.

## Spread or standbys

Some fleets have no placement with both. Let one member of every array need M bytes at the least reserve, and take 7 large hosts and 9 with 2/3 M each, all with a limit of 3 enclaves.

1. An array on 13 hosts has at least 6 members on small ones. That takes 6 M, which is all their memory. So each array has exactly 6 there, and a member on each large host.
2. One group needs M on a small host. So do two, because their two sets of 6 among 9 hosts overlap. That leaves three groups or more.
3. Each large host then runs 3 enclaves, and each small one is full, so no host can take a standby.

A standby thus costs a host failure that the array would otherwise survive, and a slot that stays down until a `move` is the lesser harm. `create` warns of it.
On a fleet between that one and an ample one, a lower reserve can make fewer groups fit, and so free enclaves for standbys. `create` does not choose that, because a [reduced reserve pauses writes](reboot-paused-writes.md); `--spare-limit` does.

`a_volume_that_is_spread_over_small_hosts_has_a_standby` has that fleet, and is expected to fail.
