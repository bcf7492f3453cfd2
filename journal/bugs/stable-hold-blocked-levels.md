# A hold on a stable write blocked every level

Found by the simulator, with seed 9124633 on 8c250e52. Fixed.

After a majority seal, two joiners reported an undecodable write as applied, so it became stable. They then got it from the refill without shards, before they had learned `stable`, and each put a hold on it.
A further member died, so no loss could be proven. The holds kept both joiners from answering a level, and no signer attached.

A hold exists to keep the peers' spares, and none remain at or below `stable`. Only holds above it count now.

Test: `a_stable_write_without_shards_blocks_no_level`.
