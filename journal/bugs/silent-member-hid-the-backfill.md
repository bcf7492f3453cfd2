# A silent member hid the backfill

**Found by** a model tester, on real processes. A model found the starvation by reading.

**How it showed.** One machine was off when the new signer attached after an upgrade from 0.3.0. `ramvault_client_backfill_sectors` was 0 after no rewrite. After a fourth loss, a backup with every latest version restored nothing.

**Cause.** The scan started only if the lowest coverage of all members was `Partial`. A silent member has `Unknown`, like one of protocol version 5. The metric counted only open scans. A scan also started no batch while its home had an open load, so steady cold reads could stop it.

**Fix.** In format 6, any `Partial` starts the scan. An array counts until a read quorum of voters has reported `Complete`; a refilling member does not count, because an empty table is complete. A batch yields for at most 100 ms.

**Cost.** The metric is above 0 for an array that has not answered since the attach, also in a volume that never had 0.3.0.

**Tests.** `a_silent_member_does_not_hide_sectors_without_a_header`, `an_array_counts_toward_the_backfill_until_a_quorum_reports_every_header` and `an_open_cold_read_does_not_starve_a_backfill`.
