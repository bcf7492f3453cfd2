# `status` reported intact sectors as lost, for good

Found by a model tester, on real processes. A home was recovered while no signer ran, and the operator wrote every sector that `list-lost` named. Every sector read, but the home stayed `degraded`, and `status` warned of 200 lost sectors.

**Cause.** The members cannot decode the cell of a tombstone or of a sector with a line either. Only a signer that had seen the majority seal rewrote those.

**Fix.** A signer that attaches a home whose record shows a majority seal scans its headers in the background, and rewrites what it can. A report of damage from the members would avoid needless scans, but needs a new message, which older members cannot send.

**Cost.** One scan of such a home's headers at every attach, at the pace of a backfill. No close waits for it, so after a short command alone the warning stays until a signer has run.

**Test.** `a_tombstone_is_not_reported_as_lost_after_a_recovery_without_a_signer`, which was expected to fail.
