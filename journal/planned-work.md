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

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### The margin

`upgrade`, `move` and `restart-host --drain` take members out of their arrays. The host asks each member to leave, and the array agrees only if it can then lose `N` more members: the **margin**.
The members decide at that moment, so a late layout or a second operator cannot cost a needed shard. A member that has sectors under repair, or that its peers cannot reach, counts as lost.

A successor that has filled first votes from the same moment, so there the margin covers a new enclave that fails at once. It needs none to replace a member that does not answer.

By default the margin is the most remaining members in one failure domain, so the array survives the loss of any domain meanwhile. A command refuses before it changes anything if even a healthy array lacks that margin.
A slot counts in every domain in which it votes or may vote.
`--margin N` then accepts the risk: more than `N` failures during the work lose the array. See also the limits of planned work.

| members of an array per domain | for example | `upgrade`, `move` | `restart-host --drain` |
|---|---|---|---|
| 1 | 13 hosts | no option | no option |
| up to 2 | 7 hosts | no option, unless a move puts 3 in a domain before its last step | `--margin 1` for a host with 2 |
| up to 3 | 5 or 6 hosts | `--margin 2` | `--margin 0` for a host with 3 |
| up to 4 or 5 | three or four zones | no option; a voter only hands over | no option; the slots move first |
| all | a local cluster | no option; the margin is 2 | refused |

### Restart a host

To restart the daemon, or to upgrade it after you have installed a new `ramvault` binary at the same path:

```sh
ramvault restart-host a1
```

The enclaves keep running, so this needs no margin. The command returns when the new daemon answers. It refuses if the host's `hosts.toml` is invalid or names an address on which it cannot listen, if its `keys.json` is damaged, if its disk blocks writes, or if the installed binary does not run or cannot adopt enclaves.

A reboot erases the machine's enclaves, so drain it first. With 13 failure domains or more:

```sh
ramvault restart-host a1 --drain && ssh a1 systemctl reboot
until ramvault status; do sleep 5; done
```

With fewer, as on 5 hosts, the arrays cannot lose another domain during the reboot, and you must say so. The refusal names the highest margin that is possible; 0 always is:

```sh
ramvault restart-host a1 --drain --margin 0 && ssh a1 systemctl reboot
until ramvault status; do sleep 5; done
```

| case | what happens |
|---|---|
| The drain succeeds | The host starts no member until its machine reboots, even if its daemon restarts or its files are deleted. `restart-host a1 --undrain` ends that without a reboot. Standbys take its slots only after 10 minutes of silence, which is 20 grace periods. |
| Another host is down or drained, and the margin is lacking | The command waits, for up to `--timeout-seconds`. |
| The other hosts that answer have at most half of array 0's slots | The same, because a majority must record the drain. A daemon that has lost its files starts no member until a majority has answered, or `--undrain`. |
| A member may run on a host that `hosts.toml` omits or has renamed | The command refuses, and so does `check-restart`. List the host under the name that it has in the layout. |
| Another deployment or host on the machine is not drained | This host stays drained, but the command fails. Drain each of the others from its own directory: the last drain succeeds. |
| The command fails otherwise, or is interrupted | Do not reboot. The host ends the drain within about 15 s, and its members rejoin. `status` names each drained host. |

`check-restart a1 a2` tells whether the arrays could lose these hosts at the moment, with every slot that may vote on them. It also fails if their machines serve another deployment or host that is not drained, or their daemons do not answer. It is advice, and reserves nothing.

### Add, retire or replace a host

To add a host, append it to `hosts.toml`, install it as above, and copy the new file to the other hosts. They need no restart.
It receives slots from `rebalance` or `move`, and standbys from those or from `ramvault assign-standbys`.

`rebalance` evens out the hosts' planned memory. It divides no group, moves each enclave at most once, and never makes an array's largest domain larger. It needs every slot on its own host.
A group has one enclave per slot, so hosts beyond that number relieve none: 3 hosts added to 13 get only cache enclaves and standbys. From 26 hosts on, migrating to a new volume of the deployment gives it a group per 13 hosts.

```sh
ramvault rebalance --dir cluster --dry-run            # prints the moves; `move` has this option too
ramvault move --dir cluster --from a1 --to a2         # retire: one slot per array at a time
ramvault move --dir cluster --from a1 --to a2 --dead  # a1 is unreachable: all its slots at once
```

Without `--to`, the slots spread over all reachable hosts. The whole move is planned first, and refused if it would break the domain limit, not fit, or lack the margin.
A voter moves only while all other members of its array are healthy. Slots without a voter, as in a crash loop, move at once and need no margin.
Members that are paused or cut off may still hold their shards, so they move together only if the array has the margin without all of them. If the command is interrupted, or slots have healed into a target's domain meanwhile, run it again.
With `--dead`, members that still answer their peers are not replaced, and the command times out. Start their host's daemon, and run it again.
Afterwards, stop the old host and remove it from `hosts.toml`. Commands place nothing in an array that has a member on a host that the file omits, except to move that host's slots with `--dead`. While a member does not answer, they also refuse a file that omits a host with a standby of its array.
A host cannot be renamed. To change its name or IP address, add it under a new name and move its slots.

### Planned work

| case | limit |
|---|---|
| A member leaves without a successor | It first waits until its peers have checked all their cells. |
| A member is far from its peers | A few seals fail before a leave succeeds. Writes wait for up to four round trips in each. Above a round trip of about 2 s, all fail. |
| A host is drained | The drain is in a file in `/dev/shm`, and on the other hosts. It needs no disk on the drained host. |
| Volumes share a machine | `--drain` and `check-restart` see every host of this release, and enclaves of release 0.3.0 only in their own network namespace. They skip this check if the whole deployment is on one machine. |
