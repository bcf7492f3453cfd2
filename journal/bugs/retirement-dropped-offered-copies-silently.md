# A retirement dropped a fenced signer's copies silently

**Found by** a review of [the rule of the only copy](../only-copy.md).

**How it showed.** The volume was retired while a fenced signer had the only copy of a home. Its close then succeeded, and `serve` exited with 0.

**Cause.** The offer's attach fails for good on a retired volume, and its thread discarded that error.

**Fix.** `Volume::close` returns the error, and `only_copy_sector_count` keeps the number of dropped copies. The servers and the example signer log both, and `serve` and `nbd` exit with 1. A lost cache array is reported in the same way.

**Still open.** The copies are gone. A retired volume accepts no write, and the signer has no credential for a migration's target, so waiting would save nothing. A signer that learns of the retirement before it learns that it is fenced keeps no values, and reports none.

**Test.** `a_server_reports_the_copies_that_a_retired_volume_refuses`.
