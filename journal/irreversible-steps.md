# What may decide an irreversible step

Three bugs had one shape: a member stopped waiting, and treated that as knowledge
([holds](bugs/repair-queue-dropped-holds.md), [hints](bugs/stale-hint-decided-irreversible-steps.md), [joiners](bugs/joiner-voted-without-a-shard.md)).
Each had a failing schedule. The options below were compared by argument and by schedules, not by timing.

## Recording damage

| option | memory | verdict |
|---|---|---|
| Keep the cap, and exempt versions without shards | about 10 bytes per sector in a B-tree | `damaged_count` is still wrong for bad tags, and tools decide on it. |
| A dense bitmap | 9 MB for a 32 GB enclave | Finding the next sector scans it. |
| A B-tree of 64-bit words (chosen) | nothing while healthy, under half a byte per sector | Exact, and ordered. |

## When a sector is lost

| option | verdict |
|---|---|
| Every slot taken for a voter has answered | The bug. |
| Every slot has answered as a voter | Three joiners wait for each other for ever. |
| Every slot has answered, or declined this request as a joiner | Needs `FetchDeclined`, because a `Status` names no request. With one lost sector and one dead machine no joiner ever votes, and three restarts then lose the whole array. |
| The answers plus all that silent slots could hold are too few | A joiner waits only for a slot that could make the difference. |
| The same, in two consecutive gathers (chosen) | One gather can see four damaged slots although only two were ever down at once. `damage_that_moves_between_the_answers_of_one_gather_proves_no_loss` does that. |

Two gathers alone are fooled by members that are repaired and corrupted again between their answers, so each answer [carries a counter](bugs/recurring-damage-proved-a-loss.md).

## Who must promise a forced level

The first idea was to count a joiner as down if it says so in the probe of the same ballot. That is fresh, and still wrong: it can vote a moment later,
without the write, which then has fewer holders than the limit assumes. A `Join` is no better, because the record may keep the member.
Only a member that the record itself removes stays down, since its successor must refill the write.

Requiring all others to promise has a deadlock: a joiner's repair waits for a dead slot, whose replacement waits for the joiner's promise.
So a joiner that has copied every range promises too, as a damaged member. That is safe, because its `last` covers all that it ever acknowledged.

The cost is that an undecodable uncommitted write blocks a seal until running refills have copied their ranges. It takes a corrupt provisional cell during a refill and a seal.

An earlier wrong turn: a joiner declined with an empty `FetchReply`, to avoid a new message. The schedule that forbids a joiner to answer a fetch failed, rightly.

## Removing a member

Silence is the only sign of a dead member, so it still selects whom a `Join` replaces. Refusing while another member is damaged was considered:
it saves one sector if the silent member is slow, and leaves the array without redundancy for good if it is dead.

## Details from the manual

The checks of `up` and `down`, as of `8f5e774b`.

| command | behavior |
|---|---|
| `up [--hostile RATES]` | Starts a host on loopback in the background, creates a volume, and returns when it is healthy. If enclaves of a dead host still run, it restarts the host and keeps their volume. It renames the credential of a dead volume to `credential.old.N`. `RATES` is `drop=P,delay=P,replay=P,reorder=P,tamper=P`; see chaos.md. |
| `down [--yes] [--force] [--volume NAME] [--all]` | Erases the volume, and with the last of several stops every enclave. It deletes the credential only once every host of the layout and of `hosts.toml` has confirmed that, and no enclave of the volume answers. It asks on a terminal. Without one, a deployment needs `--yes`. It erases only the volume that the directory's layout and credential name. Without `--force`, it erases nothing while a migration may be unfinished, or until 7 members of the cache array have heard the last signer `close`. After a signer has ended otherwise, one `read --force` provides that. If a member's address is silent, the credential is kept as `credential.old.N`. Each host repeats the check for a signer as it erases. No command brings the volume back to an erased host; if the other hosts still serve it, restart that host's daemon. |
