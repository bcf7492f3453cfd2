# `down` erased under a signer that attached after its check

Found by a model tester of the connectors. One paused enclave makes a status take 1 s, and its answers are from the start of that second. A signer committed hundreds of requests before `down` erased them.

The request to erase now carries the highest epoch that the check saw. Each host asks its enclaves again, repeats that without the silent ones so that no answer has waited, and refuses under a connected signer or a higher epoch.
So no host begins to erase while it can see a signer. One that attaches after the first hosts have erased stops only the others. A host of an earlier release does not repeat the check.

Cost: one more request per host, and 1 s with a paused enclave. The test is `down_erases_nothing_if_a_signer_attaches_after_its_check`.
