# Spare pressure vacated live members, and one crash then lost the array

Shown on real processes by model testers of the array protocol and of the clients' history. With `--spare-limit 1000`, three members were cut off during 900 writes, and one other member restarted as the partition healed. The array was `lost`.
A reduced limit is the default on small hosts and for a 32 GB enclave.

## Cause

At three quarters of the spare limit, the voters vacated every silent slot so that `stable` could move. Silence does not show that a member is dead: three paused members lost their shards, and the one real crash was the fourth loss.
An earlier fix only raised the default limit. The simulator could not see the rest, because its oracle counted a vacated slot as the host's fault.

## Fix

The mechanism is gone. Only a member's own leave makes a slot vacant, and `RemovalProof::remove_member` requires a successor.
Writes pause at the limit, and reads continue. Voters now accept the standby of a silent slot under spare pressure, since its swap is what ends the pause.

`ProbeReply.silent_slots` is sent empty. An older proposer needs 10 voters to list a slot, so 4 upgraded members stop it too.

**Cost.** With a reduced limit, writes stop until the silent member answers, or a standby or a joiner has replaced it.

## Rejected

A removed member could keep its shards. But it lacks the writes that it missed, whose spares its removal erases, so one crash still leaves 9 shards. It would also keep deleted keys.

## Tests

`a_healed_partition_and_one_crash_keep_an_unchanged_sector` and `a_member_that_answers_is_never_removed` now also run with a reduced limit. They fail without the fix, and so does `standbys_end_a_pause_at_the_spare_limit`.

Three checks asserted the unsafe behavior, or relied on it:

| old | new |
|---|---|
| `writes_continue_past_the_spare_limit_while_three_members_are_paused` | `writes_pause_at_the_spare_limit_and_three_paused_members_keep_their_slots` has the same writes and the same bound on spares, and also kills a fourth member. |
| `partitions_and_clones_alone_lose_nothing` required a vacancy under a limit of 4. | The same runs, without that requirement. |
| The sweep's final outage let writes finish by vacating the dead slots, and a vacancy excused a `parity` run beyond the limit. | The same seeds have the outage, with the same timeout. The dead slots get standbys only while a member is at its limit, and in array runs only after every sector was read without them. No run is excused. |

A prototype skipped the final outage under a spare limit, which would have dropped it from about half of its seeds.
