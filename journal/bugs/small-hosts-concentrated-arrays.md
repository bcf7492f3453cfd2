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
- On 7 large and 9 small hosts, the wider plan has no standbys. That stays, because the narrow plan lost data with two failures.
- With a domain of one host, 4,096 arrays take 7 s of CPU on 90 hosts and 13 s on 1,000 for the first of two passes, in a development build. Release 0.4.0 takes 0.04 and 0.34 s.

**Still open.**

- If small hosts cannot hold one member of every array even at the least reserve, the groups fill them in order, and the last ones leave out all of them. Taking turns would span more hosts.
- `move` and the standbys take the best host that has capacity, and a running volume's reserve is fixed. So they too can put a second enclave on a host while a full one has none.
- `status` checks only the domain limit. `rebalance` repairs this layout once the small hosts have the memory, because its loads are uneven. It ignores a concentration with even loads.

**Test.** `a_new_volume_spans_all_hosts_and_domains_whatever_their_memory`, the other tests of `placement/spread`, and `the_spare_limit_is_lowered_before_a_small_host_is_left_out`.
