# `down` took a silent address for a dead enclave

Argued by a model tester of the commands' fixes. If the hosts had lost track of enclaves that were paused or behind a firewall, the last check timed out, and `down --force` deleted their credential.

Now only a refused connection or another peer's answer counts. Otherwise the credential is renamed to `credential.old.N`. The test is `down_keeps_a_copy_of_the_credential_if_a_members_address_is_silent`.
