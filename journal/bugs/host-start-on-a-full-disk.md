# A host that started on a full disk exited

Found by `ramvault chaos --operations`, in a round in which a machine lost its power, and its disk filled before it booted.

At start, the host applied its saved layout, and applying a layout first wrote `state.json`. The write failed with `ENOSPC`, and the daemon exited with that error.
Its slots stayed down for as long as the disk was full, although the builds and the layout were on it.

A host now applies a layout whether or not it can save it, and retries the save. An older layout on disk is harmless, because no layout ends a voter without its array's permission.

The test is `a_machine_that_boots_with_a_full_disk_starts_its_members`.
