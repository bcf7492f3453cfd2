# One cut-off cache member blocked every takeover during an upgrade

**Found by** a model tester of mixed releases, on real processes. A regression of cb03ce3.

**How it showed.** The only upgraded cache member was cut off from its peers, or had a link of 100 Mbit/s with 65,536 lines. Every attach timed out. Beside 0.1.0, it did so even after the signer's death.

**Cause.** The label check needs 10 answers, and all came through that member. Members of 0.1.0 report no sessions, so beside them every attach ran the check.

**Fix.** Checks are forwarded only while a member reports the owner's session. Stopping the old signer so ends the block.

**Tests.** `a_cut_off_forwarder_beside_version_1_does_not_block_the_successor_of_a_dead_signer` and `a_forwarder_beside_version_1_protects_a_signer_whose_session_it_has`.

**Cost.** A signer that has sessions only with members of 0.1.0 looks dead, and is unprotected as before cb03ce3. `an_attach_spares_a_signer_that_is_connected_only_to_members_of_version_1` is expected to fail.

**What stays open.** Such a member still blocks the takeover from a connected signer. Skipping the check would let a missing answer fence the signer that has the [only copy of a line](damaged-line-blocked-every-home.md), which is worse.
`a_standby_replaces_a_connected_signer_although_the_only_forwarder_is_cut_off` is expected to fail. The slow link has no test of its own.

The cases that need a node of protocol version 1 to 4 ended with [the deletion of those versions](../protocol-versions.md#versions-1-to-4-are-deleted), as did their tests.
