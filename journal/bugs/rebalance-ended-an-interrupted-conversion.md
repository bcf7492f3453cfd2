# `rebalance` ended an interrupted conversion

**Found by** a model tester.

**How it showed.** After a killed `convert` and a `rebalance`, every `convert` failed with `the arrays already share enclaves in groups of another size`.

**Cause.** `convert` took the first array of each shared enclave for its group's leader. `rebalance` had moved the real leader out of one, so no grouping fitted.

**Fix.** Arrays that share some enclave only have to be in one group. Only arrays that share all of them fix the leader.

The first idea was that `rebalance` should move such enclaves whole, and a test demanded it. But an interrupted `rebalance` that divides a group leaves the same kind of layout, and must be able to continue.

**Test.** `a_conversion_continues_after_its_leader_has_moved_out_of_an_enclave`.
