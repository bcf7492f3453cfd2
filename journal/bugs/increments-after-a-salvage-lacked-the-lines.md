# Increments after a salvage lacked the lines

**Found by** a model tester of `--cache-dead`, on real processes, before any release.

**How it showed.** Seven machines of the cache array were only cut off during a salvage, and returned with nothing lost. The signer resumed its backups. The newest was 1 s old and named no missing sector, but restored 100 of 200 sectors with their old values.

**Cause.** The salvage was an ordinary increment with a new version. The next one had only the writes since that version, so it skipped the lines until the next full backup.

**Fix.** The manifest marks a salvage, and only another salvage continues such a chain.

**Cost.** One byte in a salvage's manifest, and one full backup. A field in every manifest came first, and CI refused it, because the fixture of format 2 no longer opened.

**Tests.** `the_backup_after_a_salvage_starts_a_new_chain` and `an_export_has_the_lines_of_a_cache_array_that_returns_after_a_salvage`.
