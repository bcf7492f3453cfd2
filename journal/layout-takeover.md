# Deciding a layout without the hosts that have most votes

## Problem

The hosts of the first array [decide each generation](layout-agreement.md). Once those with 7 of its slots were gone, [nothing could change the layout](bugs/dead-first-array-blocked-every-layout.md), also for volumes on other hosts.

## Options

Only the chosen one was built.

| option | verdict |
|---|---|
| A majority of all hosts | It fails if a volume's 13 of 26 hosts die, or 3 of 6. One domain can also contain most hosts. |
| The hosts of each volume decide its arrays | Volumes share enclaves, standbys and memory, so most changes would need several quorums. Released daemons compute the acceptors themselves. |
| Exclude hosts after a timeout | Both sides of a partition would do that. |
| **The operator declares hosts dead** | Chosen: `declare-dead --hosts`. It needs the control key, and the result is part of the signed layout. |

## The takeover

A takeover is a ballot of the same Paxos instance with another quorum: every acceptor that is not declared, and most of the layout's undeclared hosts. The first part meets every majority that has an undeclared host. So a takeover first completes any proposal that such a majority may have decided, and one that was interrupted is completed by the next command. The second part makes two takeovers meet if all acceptors are dead: each has more than half of the live hosts.

A host that has lost its votes takes part, and keeps abstaining from ordinary ballots. It could recover only from the hosts that the takeover asks anyway. Without this, one reinstalled host would block the takeover for good.

The new layout lists the declared hosts as retired and dead. The next acceptors are the other hosts of the array with the fewest slots on dead hosts. A host stops being dead once it has no slot or standby, or is readmitted. Each step is an ordinary generation, so the first array's hosts decide again after `move --dead`.

Commands of 0.4.0 cannot change a layout with retired hosts. Daemons of 0.4.0 would recover lost votes from the dead hosts, so these votes use a request that they refuse.

The command refuses a host that answers, or whose members answer their peers.

## What no code can prevent

Let the declared hosts return together, cut off from all others, and let a command with an outdated directory reach only them. They have the same history as 7 hosts beside 6 dead ones, which must be able to decide. They may also have decided a generation just before they died, which no other host knows.

A takeover therefore adds a multiple of a million to the generation. Their layouts keep lower numbers, and the first contact replaces them. The multiple depends on the first undeclared acceptor, so two sides that declare each other dead also converge, if each has an acceptor. The arrays' own quorums protect the data meanwhile. Two cases remain:

- A takeover can complete a proposal for a generation for which only the declared hosts have decided another. Its next ballot replaces both.
- A host refuses a layout that lacks a volume of its own. If the declared hosts have added or erased a volume alone, delete `hosts/` in their directories.

The same slots record a drain, rule one out, and confirm the volume for a reinstalled host. The first version kept the first array for those, and a model tester found that a new or reinstalled host then stayed drained. A host that loses its files after a takeover can therefore miss its own drain from before it.

## Cost

Ordinary ballots are unchanged. A takeover sends the whole layout to every host of the layout three times.

## Tests

`simulate --hosts` ends each run with 32 generations on which takeovers compete with ordinary ballots that the declared hosts still answer. `tests/cli/dead_hosts.rs` runs real processes.
