# A signer's core file had private keys

**Found by** a model tester, who aborted `ramvault nbd` and the example signer with core dumps enabled. The files had a sector's plaintext and a wallet's private key. Neither process locked its memory against swap.

**Cause.** Only the enclave protected its memory, although it holds nothing but ciphertext.

**Fix.** The library protects each process in which a credential is loaded or created. [signer-memory.md](../signer-memory.md) has the options.

**Tests.** `signers_lock_their_memory_and_dump_no_core`, `a_signer_of_a_deployment_refuses_unlocked_memory_only_while_swap_is_on`, `a_signer_of_a_local_cluster_needs_no_locked_memory`.
