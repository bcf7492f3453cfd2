# A peer kept an address that had changed while its channel opened

Found by a model tester, in a conversion of 64 arrays under load. Fixed. Nothing was lost, but `convert` stalled until its timeout.

A shared enclave leaves the spare address once its port is free, while its other members still fill. A member tells its new address only to the peers with an open channel.
One channel's `OPEN` was in flight with the spare address. The incumbent at its other end then had the signer test that closed address forever, and so never handed over.

A member whose address has ever changed now repeats it on each new channel.

Test: `peers_learn_an_address_that_changes_while_their_channels_open`.
