# New hosts did not report a loss among enclaves of the previous release

**Found by** a model tester of the healing fixes.

**How it showed.** The daemons were upgraded before the enclaves, and two of five machines rebooted. `status` said `unavailable` instead of `lost`, and the signer got `Unavailable`.

**Cause.** Hosts tell a candidate with `SetMissingMember` that no host runs its incumbent. A build of protocol version 2 refuses that request.

**Fix.** The host applies the same conclusion to the status that it reports.

**Open.** The signer hears only enclaves, and still gets `Unavailable`: `a_signer_learns_of_a_loss_among_enclaves_of_the_previous_release` is expected to fail. The only request that makes such a candidate say that it is blank, `SetDeadMembers`, also lets it replace a silent member before it has filled, which can lose data. Upgrading the enclaves first avoids the case, but the changelog puts the hosts first: an old daemon's memory use during an upload can lose data, which is worse.

**Test.** `status_reports_a_loss_among_enclaves_of_the_previous_release`, with a copy of the enclave binary in which the request has another name.
