# A slot kept fewer address hints than it can have standbys

Found by a model, by reading. Reproduced with enclaves at 6 addresses of one slot: a client could not reach all of them.

## Cause

Each list of hints evicted its own first entries, because a slot kept 4.

## Fix

A slot keeps 16: an enclave and its successor at each of its 7 addresses fit.

## Test

`a_client_reaches_the_enclave_at_each_of_six_standbys`.
