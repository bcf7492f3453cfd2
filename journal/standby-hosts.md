# Standbys that any slot of an array can occupy

## Problem

A dead machine stayed dead until an operator ran `move --dead`. Its arrays ran at reduced redundancy meanwhile, and `wait_erased` never finished.
Healing must work with no key online that can sign a layout, must keep every domain at 3 members of an array, and must not turn a partition into a loss.

## What the layout names

Only the chosen option was built. The others were compared on paper, for 13 hosts in 13 domains.

| option | verdict |
|---|---|
| One standby host per slot | All of them can be active at once, so the hosts need twice the memory. A spare machine of the usual size could stand by for 1 slot in 13, although it could replace any one host. A standby that dies with the slot's host leaves the slot down. |
| A list of hosts per slot, with limits checked when one activates | Two hosts of a domain can each see room for one more member. Preventing that needs agreement among hosts at the worst moment. |
| Hosts agree on a new layout by themselves | They would need the control key, or a second kind of layout that any host can forge. |
| Standbys per array, each for any one slot | Chosen. A standby is one more member for placement, so every combination is within the limits by construction. One per array costs 1/13 of the memory and covers any one host. |

Three standbys do not cover three dead hosts: with probability 1 - C(10,3)/C(13,3) = 58%, one of the three hosts had a standby of that array. Six always do, so that is the default. They use memory only once they are occupied.

`create` adds them in a second generation, because only a running enclave can say whether its build has prefill. An older one would ignore the setting and replace a silent member at once.

## Who takes which slot

Each host matches the slots that are down with the free standbys, both in the layout's order. Hosts that see different things can start two enclaves for one slot.
That costs a refill, and the array takes only one. The first chaos run had 19 activations and 6 cancellations, which include those for members that answered again.

A heartbeat reads the supervisor's table and wakes no voter. The full status would wake every enclave, on every host, once per round.
A silent daemon says nothing about its enclaves, so one peer probes the member before a standby starts.

## The host that returns

Its supervisor used to start a blank joiner, whose `Join` replaces any member that misses one probe of 40 ms. Against a healed member, that is a loss that we cause.

| option | verdict |
|---|---|
| Ask the standbys' hosts first | The answer is old by the time of the `Join`, and a crash restart cannot wait for the network. |
| Always prefill | Safe, but a crashed member's successor would first wait 500 ms for silence, and a lost array would never say so. |
| Tell the enclave the keys that its host saw exit | Chosen. It joins as before in place of those, and prefills for any other member. The check is in the enclave, on the record that its `Join` names. |

A rebooted host has seen no exit, so its enclaves prefill. In an array with fewer than 10 voters they would wait forever and never report `Blank`.
There, the host adds the key once every other host that could run the slot has answered that it does not.

## Returning by itself

The first design left a healed slot where it was until an operator's command. Each power cut would then use up standbys for good, and the layout would stop describing a healthy cluster.
The second returned it with the margin of the largest domain, which a cluster of 5 or 6 hosts never has, so it needed one more option.
That was a wrong guess about prefill: a successor votes from the seal that lists it, so a handover takes nothing down and needs no margin.

The same path serves `move --dead --to`: the command changes the slot's host, and the standby hands over.

## The grace period

A swap costs a refill and no redundancy, so a short period is cheap. 30 s is above a daemon's restart and a session's 27 s timeout, and below most reboots.
A drain therefore announces itself to the other hosts, which wait 20 periods. A vacant slot was rejected as that signal: a host that dies during an upgrade leaves one too.

## Across machines

13 storage VMs, 64 arrays, 3 million sectors, 20,000 updates/s, and three machines cut off for 75 s. Each row is one run.

| build | starts for 195 slots | homes whole after the grace period | cache array | worst second's p99 | errors |
|---|---|---|---|---|---|
| The first | 262 | 21 s | 1 slot after 27 s, 1 after 41 s, 1 not within 45 s | 5 s | 12,574 overloaded |
| With the three changes below | 195 | 16.6 s | 3.1 s | 187 ms | 0 |

The network was noisier in the first run: bare messages had a p99 of 89 to 142 ms, against 4 to 14 ms. The changes were not measured one by one.

- A standby whose enclave had no sessions yet counted as stalled, and the slot was still due, so the next standby started too. A new standby now restarts the slot's timer.
- Ten hosts each opened a whole [repair budget](repair-budget.md), where three restarted machines open three. They now divide it.
- A candidate of the cache array had to follow the log, and could not outrun the writer. It now takes the newest version that each range has.

The operations chaos passed with the first build. At 200 updates/s and 2,048 sectors, it shows none of the three as a failure.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Healing

| case | limit |
|---|---|
| The hosts have no room, or span only 5 domains with 10+3 | Slots without a standby stay down until their host returns or an operator moves them. `status` counts them. |
| All five controllers are down, or the round trip to them exceeds 3 s | No standby starts, and no slot returns. `move --dead` replaces a controller. |
| More hosts die than an array has free standbys | The same. Only `move` and `assign-standbys` add standbys. |
| A member is paused or cut off, its host answers, and its array has no free standby | A paused one is replaced only if its host has memory for a second table. One that is cut off stays. Writes pause at a reduced spare limit until it returns or is moved. |
| Three members ended unobserved, as by a reboot, and a fourth has a corrupt cell | Their slots stay down until an operator runs `declare-dead`. |
| A host died and its slots occupy standbys | `down` still needs that host. Run `move --dead` first, and remove it from `hosts.toml`. |
