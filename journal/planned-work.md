# Margins for upgrades, moves and reboots

## Problem

Every loss in operations had one shape: a command checked the status, and a host ended a member later. A host that could not save a layout applied it once its disk had room.
A paused host applied a `move --dead` when it resumed. Two `check-restart` calls both passed. Each time the array had lost its redundancy between the check and the kill.

## Decision

The command's status check now only paces the work. The layout carries a margin for each changed slot, and the host asks the member to leave with that margin until the array grants it.

| question | options | choice |
|---|---|---|
| Default margin | 1, as in `check-restart`; the largest domain | The largest domain among the remaining members. With 1, an upgrade on 5 hosts is one rack failure from a loss, and says nothing. |
| A margin that no healthy array has | wait; refuse | Refuse before any change. On 5 or 6 hosts a domain has 3 members, and 12 − 3 < 10. A layout that can never take effect would leave a blank successor forever. |
| A member that is down, or given up with `--dead` | the same rule; no refusal | No refusal, because replacing it costs nothing. In case it votes after all, its margin is the domain's, capped at 2. |
| Publish the whole target layout at once | yes; one slot per array | One slot per array. Otherwise a build that cannot start costs as many members as the margin allows, and `addresses.json` names successors that do not exist yet. |
| Fill the successor before the member leaves | | It would make 5 hosts safe without `--margin`. It needs a new protocol step, and was not built. |

## Drains

The members decide whether a drain may proceed, so two drains cannot both finish without the margin. They can block each other: one takes array 0, and the other array 1.
A command therefore cancels its drain when the status shows a shortage, and tries again after a random delay of up to 3 s.

An unfinished drain is a lease of 10 s, so an interrupted command leaves no array degraded. Only just before it prints "safe" does the command make the drain permanent.
The host saves it with the kernel's boot id. Ending it at the daemon's next start would be simpler, but after a crash of the daemon its members would rejoin,
a second drain would be granted, and the first operator would still reboot.

## Incompatible builds

`upgrade` runs each build with `--protocol-versions` and refuses ranges that do not overlap. Builds from before the first release offer version 1 with another format for refill messages.
The first answer was to stop when a successor makes no progress for 10 s while its array counts malformed messages. With the build before `111aac5` it stopped after 10.8 s, on 20 malformed messages,
but one member per array was already gone. So a build without that option now first runs one enclave on the operator's machine, in an empty array with keys of its own, and the command opens a session with it.
The later check stays, for any other mismatch. Lack of progress alone is no evidence: `--refill-seconds` can be a year.
