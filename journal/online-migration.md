# Migrating a volume while its signer serves

## Problem

[`ramvault migrate`](migration.md) needs the signer stopped for 36 s at 3 million sectors, and longer in proportion. That is the only way to grow a volume or to change its keys.
The goal was the same guarantee, that both volumes never serve, with a pause of under 1 s and no error for callers.

## Following the signer's writes

The options were compared by reasoning, and only the last was built.

| option | verdict |
|---|---|
| Write to both volumes | Every caller would wait for the slower one, and a failure of the target would become the signer's. Each unknown outcome would have two. |
| A log of the writes, replayed on the target | 20,000 updates/s are 80 MB/s, for as long as the first pass takes. |
| Compare versions in a last pass | The pause would be a scan of the whole volume. |
| A set of pending sectors | Chosen. It is at most half a byte per sector, and a hot sector is in it once. Without a migration, a write tests one null pointer. |

A sector enters the set when its write is sent. Entering it at the acknowledgment would miss a write that times out and commits later.
The copy uses ordinary reads, which wait for that commit, so an open write needs no rule of its own.

The offline comparison reads the source again to verify. That never finishes a sector that is written all the time, so an online batch remembers what it read.

## Versions

The offline copy gave each sector a new version. Online, every caller between a `read` and its `write_if` would then get a `Conflict`, and so would every version in a caller's cache.
Translating versions in the library would need a table of all sectors. So a copy now keeps its version, offline too. The second write path that this had seemed to need is one step that passes a version in.
It also made the comparison a plain equality, and let `bench` check answers across a migration with an unchanged verifier.

## Continuing on the target

| option | verdict |
|---|---|
| Return a new handle | Every caller would need code for the switch, and the calls in between would fail. |
| Attach the target again after the activation | A failover takes 220 to 330 ms, and this one could fence a standby. |
| Swap a pointer in the handle | A call to the new driver could overtake the same thread's earlier call, which still waits in the old one. |
| Forward from the old driver | Chosen. Its thread passes calls on until it can close its mailbox while that is empty. Callers already test for a closed mailbox, and only then go to the successor. |

The importer is attached with the signer's options from the start. It writes directly and caches nothing until its activation commits.

## The pause

The pause waits for the open operations, and one of those can wait for the pause: an `update` whose function reads another sector. So the pause expires, on the volume's own thread.
No timeout decides the retirement, though. `Freeze` checks the pause, the open operations and the pending sectors in one step, and only its success allows the request.

After a retirement with an unknown outcome, resuming on the source would be safe, because the target never activates. But the retirement could then commit under any later write, at a time when nobody watches.
The signer repeats the request for 60 s, and then stops.

Offline, a target's home is verified seconds before the retirement. Online it can be minutes, and a retired source can only go to that target. So each home must answer just before the pause.

## Erasure

A discard during the copy leaves the secret in the target, under the new data key. `wait_erased` therefore puts its sector into the next batch, and then waits for the target's members too.
The copy does not wait for that, or one dead member of the target would cost it a timeout per batch.

The retired volume cannot be covered: it accepts no write.

## The order of the copy

The first version took 1,024 consecutive sectors per batch. I reasoned that 16 sectors for each of 64 homes would share their wakeups well enough. They did not:
a batch reads the source and the target, writes and reads back, and each of those four steps woke all 832 members of a volume's homes.

Now the sectors are sorted by their home in the target, and then in the source. At 3 million sectors a pair of homes shares 730, so a batch touches two or three arrays of the source and one of the target.

| order | 200,000 sectors, no load, on a machine with a load average of about 80 | 3 million sectors at 20,000 updates/s, on a quiet 32-vCPU VM |
|---|---|---|
| consecutive | 46 s for the copy | not finished when the whole benchmark was stopped after 330 s, at an average of 19 cores |
| by home | 16 s | 27 s for the check and 121 s for the copy, at an average of 12 cores for the whole benchmark |

Each figure is one run. The last one copied 3,197,883 sectors, and its cutover took 256 ms. The [last section](#measured) has its latencies.
The target was a p99 within twice the steady one. The typical second of the copy had 7.5 ms, against 4.2 ms before and 3.6 ms afterwards, so that is at the limit. The worst seconds miss it by far.

The copy reached 26,000 sectors/s, a quarter of its limit, because a batch's steps do not overlap. A faster copy would shorten the disturbance and deepen it. That was not tried, and neither was warming the new read cache before the cutover.

## Found by the tests

The test for writes that outpace the copy succeeded in migrating. The count of pending sectors was taken when a batch began, so it omitted everything written during that batch, and was 0 whenever the rest fit into one.

The mutation that freezes with pending sectors survived at first, because every test's last writes fitted into one batch. A schedule now writes more than that just before the pause.

## Not built

Splitting a range of sectors off for a new signer. The source would have to keep serving the other sectors, and refuse that range to every later signer, one of release 0.1.0 included.
A lifecycle covers a whole array, and the members know no volume sectors, so that needs a new record format. Tombstones in the range are no substitute: a signer can overwrite them.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Migrate under load

1. Follow steps 1 and 2 above.
2. Deliver the new credential and addresses to the signer and its standbys, beside the old ones.
   A signer that starts tries both, in either order. At most one serves, and the other fails with `InactiveVolume`.
3. Let the signer call `migrate_to`, on a thread of its own:

   ```rust
   let report = volume.migrate_to(&OnlineMigrationSpec::new(&new_credential, &new_addresses))?;
   ```

4. Once that has succeeded, run `ramvault migrate --dir old --to new`. It finds the migration complete, attaches nothing, and permits `ramvault down --dir old --yes`.

`ramvault bench --dir old --migrate-to new --seconds 120 --verify` is such a signer, and checks every answer.

| | during the migration | afterwards |
|---|---|---|
| calls | They are served, except in the cutover, where they wait in order. They still count toward `max_open_operations`, and their timeouts run. | Every handle uses the new volume, with the same `Options`. The read cache starts empty. |
| `Version`s | | They stay valid for `write_if` and `wait_erased`. |
| `wait_erased` | Once this or an earlier attempt has begun the copy, it also waits for the sector's members in the new volume. | It first waits until the signer has wiped its copy of the old volume. It covers only the new volume's members, so erase the old one soon. |
| `capacity()`, `epoch()`, metrics | the old volume's | the new volume's. Counters restart at 0. |

The copy takes batches of 1,024 sectors, at most `max_sectors_per_second` (100,000). If the signer's writes keep it from catching up, it exceeds that rate, with batches of up to 4,096. The sectors of `wait_erased` calls do not wait for it.
It never takes more than a quarter of `max_open_operations`. It needs the memory of one batch, up to half a byte per sector, and the connections and threads of a second attachment.

The cutover holds calls for at most 500 ms while it copies the last sectors, and then for the retirement and the activation. If the 500 ms do not suffice, the old volume serves again, and the cutover is repeated a second later.

| `migrate_to` fails with | the signer | do |
|---|---|---|
| `WritesOutpaceCopy` | still serves | Call it again under less load. |
| `CutoverTimeout`, after 10 attempts | still serves | End what keeps an operation open: a slow `update` function, or a `wait_erased` while a member is down. |
| `UnreadableSectors` | still serves | It has read the whole volume, and lists them all. Bring their home back, or give them up. |
| `LostArray` | still serves, unless the array is its own cache array or the retirement has begun | Do not repeat it. If it names the target, use another one. |
| a refusal, or `Interrupted` before the retirement | still serves, unless it is fenced or closed | Remove the cause, and call it again. It writes only the sectors that differ. |
| `Interrupted` in the retirement or the activation, which are repeated until the signer is fenced or closed or an array is lost, or a home of the new volume is recovered. The retirement waits while the new volume does not answer | fails every call with `UnfinishedCutover` or `Fenced` | Run `ramvault migrate`, as after a crash. |

`close()` cancels a migration, and gives a cutover `operation_timeout` to finish first. When a migration is cancelled or fails, each open `wait_erased` fails as `Overloaded`, unless the new volume is known to have no copy. After a failure, `wait_erased` no longer covers the copy, so continue the migration or erase the new volume.

### Measured

One run of an earlier release, which also read the target for 27 s first, on a VM with 32 AMD EPYC vCPUs that held the signer and both volumes, from 3 to 6 million sectors on 64 arrays each, at 20,000 updates/s with 90% on 1% of the sectors:

    ramvault bench --dir old --seconds 215 --migrate-to new --migrate-at 12 --verify

The copy took 120 s, and **its cutover 256 ms**. No call failed, no answer was wrong, and the slowest took 312 ms. The whole run's p99 was 8.4 ms. It has not been measured across machines.

| period | seconds | median of each second's p99 | worst second's p99 |
|---|---|---|---|
| before | 12 | 4.2 ms | 7.2 ms |
| copying | 120 | 7.5 ms | 39 ms |
| the cutover, and loading the hot sectors again | 9 | 8.3 ms | 277 ms |
| afterwards | 47 | 3.6 ms | 9.7 ms |
