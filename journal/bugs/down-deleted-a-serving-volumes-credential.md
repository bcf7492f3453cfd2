# `down` reported "erased" while the volume served

A model tester of migration restarted the hosts from renamed directories, so that they missed their enclaves. `down` took each slot without a pid for dead, and deleted the credential of a volume with a connected signer.

A slot now counts as stopped only if its host answers and has no layout. After the hosts have confirmed, `down` starts a handshake with every address of the layout, and keeps the credential if an enclave of the volume answers, also with `--force`.

Cost: `down` needs `--force` while a read quorum of the deciding array cannot start. The test is `down_keeps_the_credential_of_enclaves_that_their_hosts_do_not_find`.
