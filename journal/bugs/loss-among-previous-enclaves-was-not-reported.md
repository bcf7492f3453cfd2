# New hosts did not report a loss among enclaves of the previous release

**Found by** a model tester of the healing fixes.

**How it showed.** The daemons were upgraded before the enclaves, and two of five machines rebooted. `status` said `unavailable` instead of `lost`, and the signer got `Unavailable`.

**Cause.** Hosts tell a candidate with `SetMissingMember` that no host runs its incumbent. A build of protocol version 2 refuses that request.

**Fix.** The host applies the same conclusion to the status that it reports.

**Open.** The signer hears only enclaves, and still gets `Unavailable`: `a_signer_learns_of_a_loss_among_enclaves_of_the_previous_release` is expected to fail.

No host can make such an enclave report the loss safely. In 81c7417, one condition decides two things: an enclave tells signers that it is blank exactly while it sends a `Join` without a margin. A candidate does neither. Nor does an enclave with `incumbent_join_segment`, the only kind whose `Join` has a margin that could make it void.
That `Join` removes a member that is only silent, and the host's conclusion is a guess that a later round can withdraw. Withholding the peers' addresses does not stop it, because the peers dial the enclave.

Nor can the signer conclude it. It sees an unlisted enclave that answers nothing at four addresses, and the same if the members run on standbys that are cut off from it. In that history the array is intact, so `Lost` would be the wrong answer, and its runbook ends in `down`.

A new path from the host to the signer would not help either. The upgrade replaces the signer after the enclaves, so in this window both run released code, and the signer believes only enclaves.

Upgrading the enclaves first avoids the case, but the changelog puts the hosts first: an old daemon's memory use during an upload can lose data, which is worse.

**Test.** `status_reports_a_loss_among_enclaves_of_the_previous_release`, with a copy of the enclave binary in which the request has another name.

**Closed in 0.4.0.** What remained open needed a [deleted mode](../deleted-modes.md), whose tests are deleted too.
