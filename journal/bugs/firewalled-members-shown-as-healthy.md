# `status` showed 26 of 26 voters while the volume refused reads

Found by firewalling the enclave ports of two of five hosts. `check-restart` then approved a restart that would have erased three more members of an array.

Each enclave reported its role to its own host, and a cut-off voter still calls itself a voter. Nothing compared the members' views.
The same gap let `create` succeed with a host behind NAT: its members dialed out and voted, and no signer could reach them.

Hosts now probe their peers' ports, and only voters that reach each other count ([health.md](../health.md)). `create` and `move` test the ports before they start anything.
`firewalled_enclave_ports` and `unreachable_advertised_address` cover it.
