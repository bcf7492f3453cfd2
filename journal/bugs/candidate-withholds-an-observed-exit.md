# A successor keeps the cache array from recovering by itself

Found by a model tester, with real processes. Fixed.

During an `upgrade`, four members of the cache array crash, and one has a successor that has begun to copy. The hosts saw all four exits, but no majority seal starts.

Only a `Join` carried `has_seen_exit`. A candidate with shards sends none before it has promised a swap, and no voter asks for that promise without a read quorum.

`PrefillRequest` now carries it too. The seal vacates the slot, and the candidate exits for a joiner.

Tests: `exits_that_only_candidates_know_permit_the_seal`, `a_candidate_whose_incumbent_was_only_declared_dead_permits_no_seal`, and with processes `the_cache_array_recovers_from_four_crashes_beside_a_successor`.
