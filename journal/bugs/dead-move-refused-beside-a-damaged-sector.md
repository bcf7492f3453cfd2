# `move --dead` and `declare-dead` each pointed to the other

**Found by** a model tester of runbooks, on real processes.

**How it showed.** A host with 3 members was gone, and a fourth member had a corrupt cell. `move --dead` refused with "only 10 reachable voters", and `declare-dead` asked for `move --dead`.

**Cause.** The move needed 10 undamaged voters. That was necessary while its successors removed the silent members at once, and they now fill first.

**Fix.** It needs 10 voters. The successors remove nobody while they lack the sector, and `declare-dead` can then give it up. Beside hosts or enclaves of 0.1.0, which cannot fill first, the refusal stays, and says to write the sector.

**Test.** `a_dead_hosts_slots_can_be_moved_and_declared_dead_beside_a_damaged_sector`.
