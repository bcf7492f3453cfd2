# One layout for local clusters, moves and upgrades

## Problem

A local cluster, a deployment, a move and an upgrade all start and stop enclaves. Separate code for each would leave the deployed paths the least tested,
and a mistake there erases data. Hosts also die, return and miss commands.

## Options

None of the rejected options was built; they were compared on paper.

| option | verdict |
|---|---|
| Commands such as "start slot" and "stop slot" | A host that misses one differs from the others for good. A returning host would start joiners for slots that have moved, and they would compete with the real member at its next restart. |
| A replicated coordinator | Correct, and a second consensus system to operate, for data that is not trusted anyway. |
| A numbered layout that every host stores and reconciles with | Chosen. `create`, `move` and `upgrade` only edit it. Repeating a command is safe, and a host catches up by asking another. |

`up` writes a `hosts.toml` with one host, starts `ramvault host` and runs `create`. So every test of a local cluster also covers the control channel and placement.

The cost: two operators with separate directories can publish different layouts under one generation. A host refuses the second, and the command fails, but hosts may then disagree until the next generation.
A lock prevents this within one directory.

## Rules for a rolling replacement

- A slot is restarted only while all *other* members of its array vote. "All 13 vote" is the obvious rule, and it makes a build that cannot start impossible to revert.
- All hosts with members must answer. Found by reading the first version: a silent host's only member is the one slot whose others all vote, so it was selected and the host missed the layout.
  On its return, its old enclave counted as a voter, and the next layout restarted two slots at once.
- A voter counts only if the array's newest record still lists it. A member that was replaced while paused still calls itself a voter.

An upgrade of 845 enclaves (64 arrays, 3 million sectors, nearly all unwritten; development build, 32 busy vCPUs) took 43 s: 13 rounds of a refill that is paced to 3 s.

## Wrong guess

The first version synchronized only hosts that had a state file, so that an erased host could not take the volume back from one that `down` had yet to reach.
A reinstalled machine then stayed empty forever. Now a host also asks once at its start, until it gets a layout, all peers answer that they have none, or an operator's command arrives.

## Control channel

Mutual TLS needs a certificate authority and renewals. An HMAC over each request needs clocks or stored counters against replay. Noise `NNpsk0` needs one shared file, and `snow` was already a dependency.
Its weakness is that one key allows everything: whoever can run `status` can run `down`.
