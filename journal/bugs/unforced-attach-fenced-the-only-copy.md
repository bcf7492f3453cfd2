# An attach without `--force` fenced a live signer after a majority seal

A model tester rebooted four machines while a supervisor kept restarting a second `serve`. The signer's route to them returned 2 s after `recover` began. The second server attached, and 4,096 of 4,096 sectors were lost.

**Cause.** The attach took the owner for gone once 4 members lacked its session. The four joiners had never had one.

**Fix.** Like a standby, an attach without `--force` and a migration's survey require a read quorum without that session. A forced attach asks the owner for [objections](../only-copy.md) until then.

**Cost.** After a signer's machine fails, such an attach waits until 10 members have noticed.

**Tests.** `an_unforced_attach_spares_an_owner_that_has_not_reached_the_joiners` and `a_forced_attach_spares_a_restoring_owner_that_has_not_reached_the_joiners`.
