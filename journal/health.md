# Health as the members see it, and permanent loss

## The problem

`status` added up what each enclave told its own host. With the enclave ports of two of five hosts firewalled, reads were refused, and `status`, the metrics and `check-restart` showed 26 of 26.
Once enclaves outlived their host, the opposite error appeared too: a stopped daemon made healthy voters look dead. And an array with four blank members looked like one with four paused members, so signers retried forever.

## Finding a member that its peers cannot reach

The budget was the idle cost of 845 enclaves, about 0.06 cores, most of it a probe per link every 20 s. There are 5,070 links.

| option | cost | why not, or why |
|---|---|---|
| Report the transport's sessions | none | Kept, but it takes up to 27 s on an idle link. It also misses a firewall that only blocks inbound connections: the member dials out, has all 12 sessions, and no signer reaches it. |
| Probe each link every 2 s | estimated at 0.3 cores or more, from 35 to 70 us per wakeup; not built | Five times the budget, and it misses the inbound firewall too. |
| TCP keepalive | no wakeups; not built | The first plan. It tests only connections that exist, so it misses the same case, and `ct state new drop` entirely. |
| Keep one link in each direction | twice the sockets; not built | Members of release 0.1.0 close the second link. |
| Hosts connect to their peers' ports when asked for a status | none while nobody asks | Chosen. It tests what a signer or a joiner needs: a new connection. |

A probe is a connect and a reset. With `TCP_DEFER_ACCEPT` on the enclave's listener the kernel answers it alone. Results last 1 s, because commands poll ten times a second.
An unanswered probe starts again after 250 ms, because TCP would repeat one lost SYN only after the timeout.

Failed probes and missing sessions are edges between voters. A threshold per member, such as "reached by half of its peers", has no good value: it misses a cut between two of five hosts, or condemns both sides of a partition.
The voters that count are the largest clique instead. An array has at most 16 slots, so the search is exhaustive. For a cut between two hosts it gives up the one with fewer members.

## A member whose host is silent

Its peers' sessions are no evidence: a frozen machine keeps them for 27 s, and `check-restart` would call that safe. Their `is_voter` flags are guesses, too.
So after 400 ms of silence the command asks the other hosts for a survey. Their members send the protocol's `Probe`, which release 0.1.0 also answers, and report the role and the damage in the replies.

## Measurements

13 hosts on loopback with 845 idle enclaves, development profile, on 32 cores that other work kept at a load average of 80 to 125. Two runs each, so only large differences mean anything.

| | 0.1.0 | now |
|---|---|---|
| idle cores over 20 s, with one `status` | 0.093, 0.091 | 0.135, 0.131 |
| the same on one host (one run) | 0.072 | 0.067 |
| CPU seconds of 1.2 s with one `status`, all hosts | 0.35, 0.37 | 0.85, 0.87 |
| wall time of `status` | 131, 188 ms | 479, 458 ms |
| until `status` fails after an inbound firewall on one host | not within 25 s | 1.4 s, 1.1 s |
| cores with each host scraped every 15 s | 0.046, 0.041 | 0.75, then 0.46 |

The one `status` explains 0.025 of the 0.04 cores between the idle figures. One host probes nothing.

The last row was a wrong guess. A scrape computes the same status as the command, so 13 scrapes were 13 full rounds, at 0.75 cores in all. Hosts now share a report for 4 s among scrapes, which gave 0.46, or 0.035 per host.
Reports of different ages can show a fault that never existed, so only a healthy result is taken from them, and anything else is asked again.

## Lost

No member can prove that another is dead, so `lost` is a diagnosis, and no command acts on it. It must still never be wrong under an honest host. An array is lost when more than 3 slots cannot vote again without a refill:

| slot | counts | because |
|---|---|---|
| silent, or in a crash loop | never | The incumbent may be paused, or may be what holds the port. |
| a blank enclave answers | unless the incumbent may run elsewhere | After a `move` the layout names the occupancy that it left. A blank enclave does not announce itself to signers until the record has replaced that one. |
| vacant | if 4 voters answer in that segment | With fewer, a later record could have refilled it unseen. |
| refilling | if it lacks ranges that cannot arrive | With every range it can finish without a read quorum. |

Counting only blank enclaves was not enough. When four members die a moment apart, the first joiners are admitted and then stall, which is the usual way to lose an array.
The writer also counted blank enclaves by key, so one slot that restarted four times looked like four. It now counts slots.

Hosts answer at different times, so `status` confirms a loss by a second round after 300 ms, in which the same joiners must have made no progress.
A joiner whose ranges are only delayed looks stalled, so it must [prove](bugs/shared-refill-replies-reported-as-lost.md) that none is on its way. The state is never latched.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Status

`CAN LOSE` is the number of further members that the array can lose and still serve. The cache array matters most: without it, the whole volume is unavailable.
`GENERATION` is that of the host's layout. `status` also names a host that holds slots but is missing from `hosts.toml`.
In a deployment it counts the free standbys, names the hosts whose slots occupy some, and warns of slots that have none.
It fails if a failure domain has more members of an array than the array can lose. It also fails if standbys exceed that limit or have a host that `hosts.toml` omits, or if a host that runs slots has no layout. A standby on whose port another process listens is not free. `assign-standbys` repairs all but the first.

Health is what the members see of each other. `status`, `check-restart`, the metrics and the alerts use the same rules:

| member | counts |
|---|---|
| is silent for 1 s | as down |
| has no session with another voter, or one of their hosts cannot open a connection to the other's port | as down, unless it is in the largest set of voters that all reach each other |
| cannot listen on its slot's port, which its predecessor or another process keeps | as down, although it still votes |
| has damaged sectors | as down, although it still votes |
| has a host that does not answer | as a voter only if it answers a peer during the command. `status` shows the host's error and fails, because nothing would restart the member. |

A firewall between hosts shows within 2 s, also if it blocks one direction or only new connections, and in the metrics within 6 s. A moved slot's previous member is probed only by those hosts of its array whose `hosts.toml` lists its host. A session that breaks in another way shows within 27 s on an idle array.

`status` never attaches, and answers within 2 s; it asks a second time before it reports `recoverable` or `lost`. `--watch` refreshes every second.
A host answers at a nice value 15 below that of its enclaves, which needs root, `CAP_SYS_NICE` or the unit's `LimitNICE`. Without that, or if other work takes its CPUs,
a host can be silent for a few seconds while hundreds of its enclaves restart. Repeat the command before you act on it.
