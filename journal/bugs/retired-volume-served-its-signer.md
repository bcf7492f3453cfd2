# A retired volume kept serving the signer that retired it

Found by a model tester of migration. The cache array committed a retirement while one home was paused. The volume failed only after the last array, so its signer still got acknowledgments for writes that nobody could read.

The first array's commit now fails every open and later call. The test is `a_signer_serves_nothing_once_the_cache_array_has_retired`.
