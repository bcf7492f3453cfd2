# A fenced server refused an unforced migration

**Found by** a model tester, as a lead.

**How it showed.** A fenced `serve` restored a home after `recover`, and stayed up. `migrate` then failed because a signer was connected, although `read` and `serve` attached.

**Cause.** No successor had attached that home, so the fenced server was still its owner. An attach ignores the owner of an older epoch, but the migration's survey counted the owner of every array.

**Fix.** The survey counts no owner whose epoch is below the cache array's. The migration's attach of a home still waits for a restore in progress.

**Test.** `a_fenced_server_that_has_restored_its_home_does_not_refuse_an_unforced_migration`.
