# One content for each generation of the layout

## Problem

A command saved generation `g + 1` and sent it to all hosts, and each host kept the first one that it saw. Two `move` commands from two copies of the cluster directory
could leave some hosts with one content and the rest with another. Both commands were then refused for good, because each had to publish its own copy first.
Two `create` commands shared the same founders, and the one that failed erased the hosts under the other. Scripts that race the commands showed both.

## Options

Only the chosen ones were built; the others were compared on paper.

| option | verdict |
|---|---|
| Break a tie by the layout's hash | Hosts converge, but for a while they act on two layouts, and a command that reported success is undone. |
| A lock on the first host | `move --dead` must work when that host is the dead one. |
| A lease on a majority | A paused command outlives its lease, and a timeout would decide which content wins. |
| Keep the layout in array 0's record | It changes the wire format and the trusted code for data that is not trusted, and the layout could not change while that array is unavailable. |
| A Raft library among the hosts | A leader, a log, snapshots and membership changes, for a few writes a month. |
| Single-decree Paxos for each generation | Chosen. The command proposes, and a host keeps one small file. The logic is about 150 lines with no I/O. |

## Who votes

| acceptors | verdict |
|---|---|
| The hosts of `hosts.toml` | Copies of the file differ while a host is added or removed, so two majorities need not meet. |
| The hosts that have a slot, one vote each | One failure domain can contain most hosts, and its loss would block the `move --dead` that repairs it. |
| The hosts of array 0 in the preceding generation, one vote per slot | Chosen. Everyone derives the same set, adding or removing a host needs no step, and a domain has at most 3 of 13 votes. |

A majority is 7 votes, so a dead domain and a host with a full disk together leave enough. A host with a full disk abstains, since it could not keep its promise, but it still applies decided layouts.

A reinstalled host has lost its votes. Quorums of 9 would tolerate that with no further code, since they share 5 votes, but a dead domain and one full disk could then block a change.
Abstaining until the next generation fails once most hosts have been reinstalled. So such a host first takes over the highest promise and proposal from a majority of the others, or from all of them.
A command also confirms the votes of each phase, because [a host can be reinstalled during a ballot](bugs/reinstalled-host-forgot-its-vote.md).

`a_generation_has_one_content` runs 3,000 schedules in which proposers interrupt each other between any two votes, messages are lost and hosts are reinstalled.

An accepted proposal that nobody published is harmless, because no host applies it. The next command completes it before it plans.
The loser of a race exits. Planning again automatically was rejected: two moves on 7 hosts would then alternate, make a domain of 3, and both be refused for the margin.

## Creation

Generation 1 has no acceptors yet, and `create` needs every host anyway. It claims them in the order of their names, so one of two commands fails at the first host that they share, before either starts a founder.
A claim is a lease of 10 s that the command renews. Expiry decides nothing that cannot be undone: founders hold no data, a command that lost its claim cannot publish its layout,
and a host that has a layout cannot be claimed.
