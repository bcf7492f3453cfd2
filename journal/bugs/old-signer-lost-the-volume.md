# Four crashes beside a signer of 0.3.0 lost the whole volume

**Found by** a model tester on real processes, and by the simulator (seed 27010160030).

**How it showed.** `upgrade` had finished, and the old signer still ran. Four to six cache members crashed. If the signer crashed too, the array stayed `recoverable` for good. If it was closed later, every attach failed with `index N of the cache array cannot be decoded`. All acknowledged sectors but at most one were intact. That signer could also neither attach beside a lost line nor write to a recovered home.

**Cause.** Format 6 permits a majority seal, which relies on headers, and still stored the writes of a signer that sends none. A lost line without a header could hide any sector. The oracle exempted such runs in four places.

**Fix.** [Format 6 refuses that signer](../upgrade-window.md#signers), and begins only once every member has each line without a header. The four exemptions are gone. The simulator's signers of version 5 now run in format 5, and end before `min_release` is requested, so the seeds that have one changed their schedules.

**Tests.** `format_6_stores_no_write_of_an_old_signer`, `min_release_waits_until_every_member_has_each_line_without_a_header`, `a_pending_min_release_ends_with_a_new_line_without_a_header`, `raising_min_member_version_refuses_older_members_and_clients`, and `check_hosts_first` and `check_release_4_with_signer_of_release_3` in `scripts/check-upgrade`.

## The salvage

Release 0.4.0 can still leave a volume in that state, and a lost cache array made intact homes unreadable too. `export --salvage` skips the lines that have no name, or the lost array, and writes a backup, which restores as unverified.

| option | verdict |
|---|---|
| Attach in place, with every sector unverified | It needs a stored mark of the sectors that were accepted since, and does not help without a cache array |
| Write a full backup | A hot sector's home copy can be hours older than its last increment, which the full backup would hide |
| **Write an increment if the directory has backups** | Chosen. Each sector gets the newer copy |
| Skip a cache array that is only silent | If it returned, the next increment would start after the salvage's version, and omit its lines for good |

**Tests.** `a_salvage_keeps_the_newer_of_each_home_copy_and_its_backup`, `a_salvage_skips_no_cache_array_that_is_only_silent` and `a_salvage_reads_the_other_lines_beside_a_lost_line_without_a_header`.
