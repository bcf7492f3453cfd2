# The list of changes omitted a late commit

Found by a model tester. A home was paused while a discard was open, and a snapshot was taken. The scan had the sector as `Missing`, the discard was acknowledged afterwards, and `list_changed_sectors` was empty. A copy that was kept current so kept the deleted key.

**Cause.** A snapshot did not wait for open writes to an unavailable home, so that backups of the other homes could continue. The write's version was below the snapshot's. Backups pass their missing sectors to the next scan, but `list_changed_sectors` and gRPC's `since` cannot.

| option | why not |
|---|---|
| Mark the sector at its commit | The members can commit it after the signer has died, and a successor cannot know |
| Lower the snapshot's version | It would then contain writes above its version |
| **Wait, unless the caller asks for a partial snapshot** | Chosen. Only backups ask |

**Cost.** `snapshot` and gRPC's `Scan` fail as `Unavailable` while a direct write to a silent home is open. Their scan already failed then, unless the signer had that whole home in memory.

**Tests.** `a_snapshot_waits_for_an_open_write_to_an_unavailable_home`. The simulator's oracle had accepted any `Missing`. Outside a partial snapshot it now needs a later write, or a home beyond the fault limit.
