# The status of 700 homes overloaded the hosts

**Partly fixed. Found by** a model tester of the limits.

**How it showed.** With 700 homes on 13 hosts that shared their CPUs, `create` failed after 120 s although the volume served, and each `status` stalled the signer.

**Causes.** A report that is 400 ms late starts a survey of its host's members. All were late, so every member probed all its peers, which made the reports later still. `create` asked again after 100 ms, and needed one status with every member.

**Fix.** A survey of over 1,024 slots omits the hosts that have accepted the request. `create` counts a member once it has seen it ready, and pauses for half the time of the last status.

13 hosts on 3 busy CPUs, with one `create` and four `status` each, and no signer. The first row is a release build, and the others are development builds.

| | `create` | CPU seconds of all enclaves per `status` | of all daemons |
|---|---|---|---|
| Before | failed after 139 s | 4.1 to 4.9 | 2.7 to 3.6 |
| With the smaller survey | 89 s | 2.3 to 2.7 | 1.8 to 2.9 |
| With both | 34 s | 2.3 to 2.6 | 2.2 to 2.8 |

**Cost.** In such a deployment, the members of a daemon that accepts the request and then hangs count as unreachable, although their peers reach them.

**Open.** A status still costs about 0.5 ms of CPU per member, so on those 3 CPUs up to 61% of the members missed its timeout, and `create` left some slots without standbys. An enclave runs one iteration per request, with an `accept` and a wipe of its stack. One request per enclave would save those, but needs a new message. The signer's stall was not measured again.

**Test.** `a_large_survey_omits_the_slots_of_hosts_that_are_only_late`. None covers the count in `create`. `the_status_of_700_homes_finds_the_members_of_late_hosts` and `create_assigns_standbys_on_hosts_whose_last_report_is_late` show what a late report causes, and are expected to fail.
