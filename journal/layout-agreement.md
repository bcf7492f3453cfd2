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

If the hosts with a majority are gone, the operator [declares them dead](layout-takeover.md).

A reinstalled host has lost its votes. Quorums of 9 would tolerate that with no further code, since they share 5 votes, but a dead domain and one full disk could then block a change.
Abstaining until the next generation fails once most hosts have been reinstalled. So such a host first takes over the highest promise and proposal from a majority of the others, or from all of them.
A host also recovers [after a restore, and again after it has recovered a proposal](bugs/restored-votes-decided-two-layouts.md).
A command also confirms the votes of each phase, because [a host can be reinstalled during a ballot](bugs/reinstalled-host-forgot-its-vote.md).

`a_generation_has_one_content` runs 3,000 schedules in which proposers interrupt each other between any two votes, messages are lost and hosts are reinstalled.

An accepted proposal that nobody published is harmless, because no host applies it. The next command completes it before it plans.
The loser of a race exits. Planning again automatically was rejected: two moves on 7 hosts would then alternate, make a domain of 3, and both be refused for the margin.

## Creation

Generation 1 has no acceptors yet, and `create` needs every host anyway. It claims them in the order of their names, so one of two commands fails at the first host that they share, before either starts a founder.
A claim is a lease of 10 s that the command renews. Expiry decides nothing that cannot be undone: founders hold no data, a command that lost its claim cannot publish its layout,
and a host that has a layout cannot be claimed.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### The layout

The **layout** gives each slot a host, an address and a build, and each array its standbys. It has a generation number and no secret. Each host stores all of it in `hosts/NAME/state.json`,
and runs the slots that it lists for that host, and those that occupy its standbys. `create`, `move`, `upgrade`, `assign-standbys` and the `down` of one of several volumes publish new generations, and send a host that has the last one only what has changed.

A generation takes effect once hosts with more than half of the first array's slots have accepted it, so each has one content. Of two commands that run at once, from any directories, one continues and the other fails.
A host whose disk is full, or blocks a write for 10 s, applies layouts but does not count toward that majority. A reinstalled host counts once it has heard from a majority of the others. The first `create` needs all hosts. Each one reserves them until 10 s after it stops.

| event | what happens, with no command |
|---|---|
| An enclave exits or is killed | A blank one starts at the same address, joins and refills; see restarts. Many joiners share the host's repair budget. |
| A machine stays silent for 30 s | Standbys take its slots until it returns. |
| An enclave is paused | It is replaced only after the grace period, by an enclave that has filled. |
| `ramvault host` stops | Its enclaves keep serving. |
| `ramvault host` starts | It adopts its enclaves, and resumes the slots of its state file, or of a newer layout if another host has one. A file that is damaged, or is of another volume than the running members, counts as missing. |
| A machine is reinstalled with the same name and address | Given the three files of step 2, it takes the layout and the builds from the other hosts, once those with more than half of the first array's slots report the same volume. Members on their standbys count. Commands and controllers refuse it until it has its own key back, or you run `trust-host`. |
| A host misses a change behind a partition | It asks three other hosts every 5 s, first a controller that has a newer layout, downloads that from one, and asks the members whose slots have moved to leave. |
| A copy of the cluster directory is out of date | Any command that asks the hosts updates its `layout.json` and `addresses.json`. |
| `layout.json` is damaged | Every command refuses. Delete the file, and the next one takes the layout from the hosts. |
| An operator has only `hosts.toml` and `keys/control.key` | Commands take the layout from the hosts, and `move` the builds. The credential cannot be restored that way. `down` erases only the volume of its own `layout.json` or credential, so run `status` first. |
| A signer's addresses are out of date | Members tell it where their peers are. It must still reach a member of each array, so give it a new `addresses.json` after a move. |
