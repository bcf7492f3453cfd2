# The documented way to grow a volume spent counters twice

Found by following the docs as a new user would: "create a new volume and copy the sectors".

**Cause.** Nothing ended the old volume. Fencing works within one volume, so a signer with the old credential and one with the new both committed the same counter.
The copy also went through `read` and `write`, which print zeros for a tombstone and for a sector that was never written, so a deleted wallet lost its tombstone. Versions started again at epoch 1.

**Fix.** Each record has a lifecycle that members enforce. `ramvault migrate` copies into a volume that refuses signers, and activates it only after the reader of the copy has retired the old one ([design](../migration.md)).

**Tests.** `schedules/migration` crashes or pauses a migration at every message, with signers and a second migration in between. `tests/migration.rs` kills the real command in each step, under the hostile proxy.
