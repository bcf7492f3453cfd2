# The progress check missed a late majority seal

Found by the simulator (seeds 4102013862 and 4102704458). The oracle was wrong.

A recovered home refuses the writes of a signer of protocol version 5, by design, so such a run has no final check of the workload. The simulator tested that condition once, when the arrays first rested after the faults.

In both seeds every member was alive and unsealed when the faults stopped, while an order to recover was still valid. A probe that had begun during the faults then led to a majority seal, and every member answered the version 5 signer's writes with `Sealed`.

The final check now tests the same condition at each step. The arrays must still return to rest, and a signer of version 6 must still finish.

Test: `a_late_majority_seal_may_refuse_a_version_5_signer`.

That exemption ended when format 6 came to [refuse such a signer](old-signer-lost-the-volume.md). The seeds run in `seeds_with_a_version_5_signer_keep_every_invariant`.
