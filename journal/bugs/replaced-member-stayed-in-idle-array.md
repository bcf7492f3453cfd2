# A replaced member never exited in an idle array

Found by a model tester of healing, on real processes.

## Symptom

After a partition, the old member kept its port and reported itself as a voter. Its slot neither returned nor took another standby.

## Cause

A member learns a record only in answer to a message, and an idle one sends none.

## Fix

A voter sends `GetRecord` on every new session with a peer.

## Tests

`a_replaced_member_exits_in_an_idle_array`.
