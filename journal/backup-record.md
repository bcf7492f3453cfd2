# The volume's record of its backups

## Problem

Only files said that a volume has backups, and for whom: `credential.backups` and the manifests. A signer on another machine has neither, so its takeover [ended the backups](bugs/takeover-ended-the-backups.md), or [wrote them for a destroyed key](bugs/standby-returned-to-a-replaced-recipient.md). A refusal must come before the attach, which fences the signer that has the right options.

## Where protocol 6 could keep it

None of these was built. Each fails by the code of 0.4.0.

| place | why not |
|---|---|
| A sector | All belong to the application. A home has an unused index only if the capacity does not divide evenly, and only the owner may read it |
| A line's label, which a probe can read | A label that names no sector fails the attach of an older signer as corrupt. One that names a sector changes it, and is written back and freed |
| A header's spare bit | Its 128 bits are all assigned |
| The epoch's high bits, which older code preserves | They hold a flag and a short hash, but no history, so a signer could not tell a new recipient from a replaced one. Enough attaches would also carry into them |
| The owner's report to a standby | It needs a live owner, so it misses a start on another machine after a crash |

## Protocol 7

| option | verdict |
|---|---|
| A field of the array's record | Members of version 6 drop it, so it needs a new record format, a request by which the owner changes it, and a seal |
| A message that members keep | Chosen. It only refuses, and a host can stop backups anyway, so it needs no agreement. Older sessions drop it |

The owner of the cache array writes the record once, at its attach, and repeats it to each member after every seal or reconnection. So it arrives during an upgrade, as soon as a member can keep it. Members pass it to joiners, and send it before each `Presence`. The highest epoch wins.

A probe checks it once a read quorum has answered. My first version checked each record as it arrived, so one member with an outdated record could have refused a signer.

| question | choice |
|---|---|
| Do commands and `Volume::attach` check it | No. `read`, `export` and tools do not serve for long. `serve` and the example signer pass `Options::backup_policy` |
| What replaces a recipient | Any attach with backups that omits it, also with another directory. Trusting each directory's history alone would miss a change that is made by a failover |
| What does `--no-backups` do | It marks the backups as ended, and keeps the recipients |
| What does `export` do | It readmits its recipients, and records nothing else |
| A migration | Its target gets the source's record at the first attach |
| A restore into a new volume | It gets the recipients of the newest manifest. That does not say whether a signer or `export` wrote it, so a volume that only had exports needs `--no-backups` once |

## Cost

- A `Presence` is 2 bytes longer. With backups, one more message of 8 bytes per recipient precedes it. A record has at most 128 replaced recipients, and drops the oldest.
- Two sites that use different recipients on purpose now refuse each other after a takeover. They must list both.

## Limits

While at most three cache members speak version 7, a probe can miss the record (`a_probe_of_members_of_version_6_learns_of_the_backups`, expected to fail).

## Tests

`a_signer_on_another_machine_without_backup_options_is_refused` and `a_standby_with_its_own_disk_and_a_replaced_recipient_is_refused` were expected to fail. They checked only the files, and now attach. `a_migration_carries_the_record_of_the_backups_to_its_target` and the simulator's `backup_record` schedules are new. `check_backup_record_reaches_upgraded_members` replaces real members of 0.4.0 under a running signer.
