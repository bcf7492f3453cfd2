# `status` missed a firewall in front of a standby

**Found by** model testers of healing and of the transport.

**How it showed.** With new connections blocked to 3 healed members, `status` showed `CAN LOSE 3`, and `check-restart` approved another host.

**Cause.** Hosts probed only the members' addresses in the layout, and only those were mapped to slots.

**Fix.** Hosts probe the standbys too, and a failure counts for whichever member runs at that address.

**Cost.** Up to 6 more probes per array in each report.

**Test.** `a_member_behind_a_firewall_on_a_standby_counts_as_down`.
