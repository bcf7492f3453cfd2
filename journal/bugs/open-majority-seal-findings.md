# Open findings of the majority seal and the domain limit

None has a test yet. 5 of 130,000 seeds failed at about `f7558b0`; later commits change what a seed draws.

| finder | finding |
|---|---|
| the simulator, seed 8031037 | A home's version became undecodable after a majority seal removed a live member. Not traced: a miscount of the oracle, or a loss |
| seeds 8068155, 8079405, 8047547 | After a further death, a recovered home's tombstones and the signer's restore stall. Probably `lost-body-waits-for-a-dead-member.md` |
| seed 8021930 | Catch-up copies a corrupt header. The signer authenticates headers |
| the simulator; its oracle exempts both | A lost line without a header blocks every attach. A signer of version 5 reports a recoverable array as `Lost` |
| a model, by reading | A signer of version 5 acknowledges an open write whose body the seal lost. It may also release a line whose write-back the home lost |
| a model, by reading | A retired host with a domain's old name counts as a new domain. Between the daemons' upgrade and the rise of `min_release`, neither leases nor domain ids apply |
| a model, by reading | A sector that is corrupt on 10 members, six losses and a lagging survivor can stall the level |
| a model tester, by reading | `recover` discards a ready candidate's table, and ignores a named member's open sessions. A refilling joiner counts as a holder of an orphaned write |
