# Two tests of unidentified enclaves failed now and then

**Found by** a model developer, once each, under load.

`the_slot_of_an_unidentified_enclave_heals_without_a_standby` did not fail as expected, because one status was healthy although the paused process had the slot's port. Why that status was healthy is unconfirmed. The test now also requires that process to have ended.

In the setup of `a_slot_returns_only_once_an_unidentified_enclave_has_freed_its_port`, a write was refused because a member reported a signer. The suspected cause is a member that had not seen the previous command disconnect, so the setup now waits for that before the pause.
