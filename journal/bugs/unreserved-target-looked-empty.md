# A migration's target answers as an empty volume until it is reserved

Argued by a model's reading of the documents, and reproduced in the simulator: a signer that attaches to the target before the reservation reads every wallet as never written.

No array can prevent that. Until the reservation the target has received exactly the messages of a new volume, which must serve, and the host can delay the reservation at will. Nothing is lost: the attach stops the migration, and a write makes it refuse that target.
So the signer must choose its volume by proof, and the documented rule was too weak: it sent the signer on after any `Retired`, also one without a successor or with another. It now requires that the old volume names the new one.

`a_signer_that_follows_the_named_successor_never_reads_an_empty_target` crashes a migration at every message. It finds the empty target, and never once the source names it.

Reconsidered: a target that is created as importing would never serve. But `create` would have to name the source in a new genesis format, and migrations refuse every other target. A signer with the credential of an ordinary new volume would still find it empty, so that moves the window and keeps it.

## A failed attempt

`migrate --reserve` made the target importing before its credential was delivered. In the simulator and on real processes, a target that was reserved that way refused signers.
But the failing test could pass only by gaining that step. The operator has to choose it, as the signer has to follow the named successor today, and requiring it would break every program that calls `migrate_to` on a new volume. So it was an option and no fix, and was dropped.

`a_target_refuses_signers_before_its_reservation` is expected to fail.

## Proof that a target cannot be told from a new volume

Take two runs that create a volume with the same random bytes. In the first, a signer attaches, and must read an empty volume. In the second, a migration to it has begun, and the host holds all of that migration's messages before the same signer attaches.
Every member and the signer get the same input in both, so they give the same answer. Only the creation or the signer's own input can differ, and both are the operator's choice of which volume is meant, which the documented rule takes from the source.

## Fix

The creation now differs. `--import-from` puts the source into every genesis, so the first record is `Importing`, and no record changes to that state any more. A migration takes no other target, so no credential that a migration can activate ever opens an empty volume.
The objection above was wrong in that respect: an ordinary new volume is still empty, but it can never become the successor. [The decision](../importing-genesis.md) has the formats.

The expected failure is now `a_target_refuses_signers_before_any_migration`, and passes. `a_signer_that_tries_the_target_first_never_reads_an_empty_one` crashes a migration at every message.
