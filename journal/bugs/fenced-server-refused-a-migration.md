# Open: a fenced server refuses an unforced migration

**Found by** a model tester, as a lead.

**How it showed.** A fenced `serve` restored a home after `recover`, and stayed up. `migrate` then failed because a signer was connected, although `read` and `serve` attached.

**Cause.** No successor had attached that home, so the fenced server was still its owner. An attach ignores the owner of an older epoch, but the migration's survey counted the owner of every array.

**A fix that was built and undone.** The survey counted no owner whose epoch was below the cache array's. A model tester then paused the fenced signer before `recover`. An unforced `migrate` retired the source and succeeded, with 20,000 of 40,000 sectors lost, although that signer had them. The refusal is the lesser bug.

A safe fix needs the fenced signer to close its sessions with an array once it has released that array's values. That was not built. Stop the fenced server instead, which exits once it has no only copy.

**Tests.** `an_unforced_migration_spares_a_paused_fenced_server_with_the_only_copy`, and `a_fenced_server_that_has_restored_its_home_does_not_refuse_an_unforced_migration`, which is expected to fail.
