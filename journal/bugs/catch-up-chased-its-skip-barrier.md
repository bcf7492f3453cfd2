# A member without a path to the signer never reached its skip barrier

Found by a model tester of freshness. One member was 60 ms from its peers and cut off from the signer. Under 400 writes per second, `wait_erased` timed out until the load stopped.

The member asked only through the `commit` that it knew. Each reply raised the skip barrier to a later one, so `last` moved only if nothing committed for a whole round trip.

While its `last` waits for the barrier and no entry follows the gap, the member now asks for the peers' whole logs, as a candidate does. Peers of every release answer through their `last`.

Test: `a_distant_member_without_a_path_to_the_writer_does_not_block_erasure_under_load`.
