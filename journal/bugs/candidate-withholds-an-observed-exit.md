# A successor keeps the cache array from recovering by itself

Found by a model tester, with real processes. Open.

During an `upgrade`, four members of the cache array crash, and one has a successor that has begun to copy. The hosts saw all four exits, but no majority seal starts.

Only a `Join` carries `has_seen_exit`. A candidate with shards sends none before it has promised a swap, and no voter asks for that promise without a read quorum.

An untried fix adds `has_seen_exit` to `PrefillRequest`. The seal would vacate the slot, and the candidate would exit for a joiner.

Test: `exits_that_only_candidates_know_permit_the_seal`. `recover_ends_four_crashes_in_the_cache_array_beside_a_successor` tests the remedy.
