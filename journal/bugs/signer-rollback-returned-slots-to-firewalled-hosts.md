# A signer's rollback returned all waiting slots to firewalled hosts

**Found by** a model tester of healing, on real processes.

**How it showed.** Four slots waited on standbys, because a firewall kept the signer from their hosts. A signer of an earlier release took over, and all four returned. Its writes failed while `status` exited 0.

**Cause.** Under a signer with dial tests, the standby's host requests the handover and relies on the member to wait. [An earlier fix](slots-returned-beyond-the-signers-reach.md) cleared a failed test as soon as an older signer connected, before the host had seen that signer and withdrawn its request.

**Fix.** A failed test counts for the first 30 s of an older signer's session. The host decides about once a second, and its request expires after 3 s. A `move` keeps its request, and so still finishes.

**Rejected.** Keeping the failure for every return from a standby: under older signers, the slot would never return after the firewall is corrected.

**Cost.** After a failed test and a rollback, a `move` or return waits until the older signer has been connected for 30 s. A host that cannot finish a round of heartbeats in that time, but still repeats its request, would let the slot return.

**Test.** `a_failed_dial_test_expires_only_after_30_s_under_an_older_client`. It replaces the assertion of `a_dial_test_needs_a_connected_client_of_version_5_and_another_address` that the failure is cleared at once. In the tester's case no slot returns within 60 s.
