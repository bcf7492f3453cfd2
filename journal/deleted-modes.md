# Deleted modes

Release 0.3.0 ran beside two older releases, and served three kinds of volume. Most of its known losses needed one of those modes, and no change of the new code could fix an old process.

| deleted | last commit | why | way out, with that commit |
|---|---|---|---|
| Array protocols 1 to 4 | `7d9eefd` | Their members could leave without a check of the others' cells | `upgrade` |
| Control protocol 1 and shared control keys | `7d9eefd` | Every host could sign a layout, so none was verified | `rotate-key` |
| Daemons and commands of 0.1.0 and 0.2.0 (control protocol 2) | `7d9eefd` | Commands had to imitate the array's checks: a wait for a scrub pass, a margin from an old status, a search of the log for an enclave's array | `restart-host` |
| A cache array with spares and no labels | `7d9eefd` | One damaged line lost the volume | `upgrade`, `migrate` |
| `--no-cache` | `7d9eefd` | A second fencing protocol, with a stale read | `migrate` |

## What stays, because 0.3.0 reads or keeps it

- **A first control frame without a ticket.** Protocol 3 is protocol 2 plus an optional ticket, and 0.3.0 opens without one. It checks only that frame's length, so the frame is now padding. Sending a ticket always would remove the case, but adds a signature and up to three verifications to every heartbeat. That was not measured.
- **The `supports_*` and `has_tag_check` flags** in reports. A command of 0.3.0 that misses them stops members before their successors have filled.
- **`KeySet.is_shared`, and key files without a chain.** A rotated chain starts with a shared set, which later signatures cover. A host keeps its old `control.key` beside the saved chain, so the daemon tests the merged chain and not the file.
- **Unsigned layouts.** A rotation endorses a layout of 0.1.0 by its digest, and nothing signs it until the next change.

## The refusals

Old and new files all have `format_version` 1, so the checks read the geometry, the key chain and the enclaves' status.

| option | result |
|---|---|
| Refuse in `Layout::load` | Rejected. Its callers take an error for a damaged file: the daemon would ignore the file and adopt the enclaves, and a command would advise deleting it |
| Recognize an old enclave by its missing `@ramvault-array` socket | Rejected. Any process can take that name first, which would keep a daemon from starting |
| Ask each enclave for its status before the adoption | Chosen. A hung old enclave passes, but its array is then unknown, and the daemon never ends such an enclave |

The old `restart-host` only runs `restart-host --help` before it executes the new binary, so the new daemon cannot make it refuse. It exits instead, and the enclaves keep running.
