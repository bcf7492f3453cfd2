# Retiring a volume and migrating its sectors

## Problem

The docs said to "create a new volume and copy the sectors" to grow a volume or to change a key. Tried as written, both volumes issued the same counter,
and a deleted wallet came back as one that was never written ([the bug](bugs/copied-volume-spent-twice.md)). Stopping the old enclaves is no fix: the host only has to say that it did.

The goal was that both volumes never serve, whatever the hosts do, and that the command can die at any point.

## Where the state lives

| option | verdict |
|---|---|
| A marker sector | A signer of 0.1.0 would ignore it, and every sector belongs to the user. |
| A checkpoint file beside the command | The host can roll it back, and two commands would have two. |
| The record of the cache array, or of home 0 | The first plan. It is enough with a cache array. Without one, a signer can attach the other homes while the host hides home 0. |
| The record of every array | Chosen. It costs one seal per array and change, and the seals run in parallel: under 0.1 s for 11 arrays. |

A version 1 node never gets a record that is not `Active`, so an old signer cannot even learn the segment. After the activation the record is `Active` again, and an old signer works on the new volume.
A separate `Imported` state would have made a repeated command easier to recognize, and would have locked those signers out.

## How to resume

The first design had a path for each interruption. After the retirement it would read the old volume's record, see itself named, and activate without a copy.
That fails without a cache array: home 0 retires, the command dies, and a signer that is shown only home 1 spends there. The volume is then half retired, with a stale copy.
`a_home_that_is_hidden_from_the_retirement_keeps_the_target_inactive` is that schedule.

So a retired array still admits a reader that names its successor, and every run does the same: attach, compare, retire, activate. A change that has already committed returns at once.
The proof then needs no record of which run made the copy. The price is one more comparison after a crash between the last two steps.

The one exception is a target whose leading array is active. A signer may have written to it, so that run only activates the remaining homes.

## Order and epochs

Attaching the source first is the obvious order, since the importer's epoch derives from the source's. But then a wrong `--to` fences the production signer before it is refused, and the scan of the target counts as downtime.
Both epochs now come from a probe, and each attach asks for exactly its epoch and the probed lifecycles. The target goes first, and a stale command fails instead of fencing the new signer.

The probe's "has committed an entry" only refuses early. A signer could write between the probe and the attach, so the attachment that reserves the target reads all of it.

## Versions

Keeping the source's version numbers would spare a signer one `Conflict` per cached version, but needs a second write path. The copy instead gets the importer's epoch, which is above all of them.
Equal content is therefore not enough to skip a sector on a second run: the source may have written the same bytes again, under a higher version than the first copy's.

[Online migration](online-migration.md#versions) later needed that second write path, and now both kinds keep the source's versions.

## Unreadable sectors

A flag such as "discard whatever is unreadable" would let a timeout decide: a five-second outage would turn a home into tombstones. The operator passes a list instead, which a failed run writes.
A tombstone, not a never-written sector, so that the signer does not start a counter again at 0.

A volume without a cache array that has lost a home cannot be migrated. Nothing distinguishes that home from a hidden one, which could still serve.

## Speed

3,000,000 written sectors from 8 arrays to 10 with 4,000,000 sectors, one run, optimized development build. The 32-vCPU VM had a load average of 60 to 90 from other work.

| step | seconds | sectors/s |
|---|---|---|
| probes and both attaches | 0.3 | |
| check that the target is empty, while the old signer may still run | 6.7 | 600,000 |
| copy: two reads and a write | 18.3 | 164,000 |
| verify: two reads | 17.8 | 169,000 |
| retire and activate | under 0.1 | |

The command used 168 s of CPU time and 739 MiB. Keeping a digest of each sector would save the second read of the source, for 96 MB and a second code path. It was not tried.

## Found by the tests

A migration that started right after a crash failed as fenced: the members were still deciding the dead one's request, so the new probe was out of date before its attach.
The library reports that case by itself, and the command checks for signers again and repeats, up to three times. Retrying inside the library would have skipped that check.

The random schedules found that members of an idle array still report a missing quorum long after a partition has healed, and that the first two such answers ended the probe. An array that seems out of service now gets 2 s to answer.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### After an interruption

`ramvault status` names the lifecycle of a volume that is not active. A signer's attach to such a volume fails with an error that is not retryable.

| old volume | new volume | who serves | do |
|---|---|---|---|
| active | importing | the old one | Run `migrate` or `migrate_to` again. It writes only the sectors that differ. To give up instead, start the signer on the old volume, and run `down --force` on the new one **only after the signer has attached**. |
| unavailable | importing | unknown | Keep both. A retirement that the members had begun can still commit. |
| retired | importing | neither | Run `migrate` again. Keep both volumes running until it succeeds. |
| either | importing, with 4 to 6 members of an array gone | the old one, if it is active | Run `ramvault recover` on the new one if its `status` says `recoverable`, and then `migrate` again. It copies every sector that the array lost. |
| retired | importing, with a lost array | neither | Replace the target. |
| retired, with a lost home | importing | neither | Run `migrate` again. The new volume has that home's sectors already. |
| retired | active, with importing homes | the new one's active homes | Run `migrate` again, with `--force` if a signer has attached. It verifies and activates every home that answers, and fails while one does not. |
| retired | active | the new one | Continue with step 5. `migrate` succeeds again and changes nothing. |
| retired | retired in favor of a third | the third, or none | `migrate` refuses. Repeat an interrupted replacement with the same arguments. Erase the old one, with `down --force`, only once the last volume serves. |

Of several `migrate` commands at once, only the last to attach can retire the old volume. A retired volume can be migrated only to the volume that it names, unless that one is replaced.

### Replace a target

A target that loses an array before its activation never serves. If the old volume is retired by then, keep both, create a third volume with `--import-from old`, and run:

    ramvault migrate --dir old --to third --failed-target new

`old` then names `third`, and `new` stays importing for good, so deliver only the credential of `third`. If `third` fails too, pass both. Afterwards `down` erases `old` and `new`.
The failed target needs its cache array, or all of its homes. Nothing else can prove that it never served. If `old` still runs enclaves of release 0.3.0, `upgrade` it first.

### Refusals

These leave the old volume's signer running.

| message | cause |
|---|---|
| a signer is connected | on either volume, unless the migration is complete. `--force` fences it. `migrate_to` fences another migration to the new volume without asking |
| the same volume, or too few sectors | the wrong `--to` |
| the target is active | It was created without `--import-from`, or its migration has ended. Create another one. |
| the target is importing, or retired | It belongs to another migration. |
| too few cache lines | The new volume would refuse batches that the old one accepts. |
| probing failed | An array of the new volume, or the old one's cache array, has no quorum. |
| volume ... has lost | That array is lost, so the same command never succeeds. The message says what is left to do. |

### Unreadable sectors

A sector that the old volume reports as lost is lost in the new one too, under the same version: its reads fail by name until it is written. `ramvault list-lost` names them.
If an earlier attempt has copied that very version, the copy stays. Run `ramvault recover` on a `recoverable` home first, because its tombstones and unwritten sectors are then known.

A sector that has neither a cache line nor a home with a quorum stops the migration after the copy and before the retirement. The command names the first 20 and lists all in `NEW/uncopied-sectors.txt`.
It never replaces a list: a later, different one is `uncopied-sectors.2.txt` and so on, and includes the sectors that the attempt was told to give up. The error names the file. `down` removes the lists.
Bring the home back, and run it again. To give sectors up, check that list and pass it:

    ramvault migrate --dir old --to new --discard-sectors new/uncopied-sectors.txt

Each listed sector that is still unreadable is lost in the new volume, so the signer takes it neither for an unused wallet nor for a deleted one. Pass the same list, or a newer one, on every later attempt.
`migrate_to` takes the list as `discarded_sectors`. It gives up only sectors of a home that is reported as lost, and its cutover then lasts one `operation_timeout` longer.
A list is refused once the newest one lacks some of its sectors.

With a backup, `restore --to` needs no list for a lost home, and imports the backup's copies as unverified. An unverified sector stays so in every migration.
