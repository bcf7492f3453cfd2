# A gRPC scan could not ask for restored sectors

Found by a model tester. A scan had 17,952 sectors as lost. After `ramvault restore` and a restart of `serve`, the changes since that scan had none of them, so a copy that was kept this way never got them.

**Cause.** A restore keeps a sector's version, and only the attachment that did it [remembers it](restored-sector-was-no-change.md). The library's `scan_changes` takes the sectors that the caller lacks, but `ScanRequest` had no such field.

**Fix.** It has `extra_sectors`, and so has Python's `scan`. A new version for a restored sector would need no caller's help, but would make every other backup's copy of it fail the version proof.

**Test.** `test_scans_during_transfers_have_exact_totals`.
