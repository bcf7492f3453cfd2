# A retirement dropped a fenced signer's copies silently

**Found by** a review of [the rule of the only copy](../only-copy.md).

**How it showed.** The volume was retired while a fenced signer had the only copy of a home. Its close then succeeded, and `serve` exited with 0.

**Cause.** The offer's attach fails for good on a retired volume, and its thread discarded that error.

**Fix.** `Volume::close` returns the error, and `only_copy_sector_count` keeps the number of dropped copies. The servers and the example signer log both, and `serve` and `nbd` exit with 1. A lost cache array is reported in the same way.

That fix only reported the loss. I had argued that a retired volume accepts no write, and that the signer has no credential for a migration's target. The first is a rule of the attach, not of the members.

**Second fix.** The offer attaches the retired volume in its lifecycle, as `export --retired` does, once no migration or export is connected. The version proof stores only a sector's last write, so the state at the retirement does not change. The close then fails with the next step: `export --retired`, and a restore in place, which the target's version proof accepts because a migration keeps a lost sector's version. A signer also keeps its values if it learns of the retirement first, from a home that it has yet to attach.

| rejected option | why |
|---|---|
| Members refuse the retirement while a fenced signer with copies is connected | A paused or cut-off signer is not connected, and is the usual case |
| `migrate` refuses lost sectors | It would keep a volume on failing hosts for sectors of which nobody may have a copy |

**Limit.** If the source is erased first, the close waits as for any silent volume, until it is forced.

**Tests.** `the_copies_of_a_fenced_server_reach_the_target_of_an_earlier_migration`, online and offline, and `a_server_reports_the_copies_that_a_lost_cache_array_refuses`, which replaces the test of the retired volume's refusal.
