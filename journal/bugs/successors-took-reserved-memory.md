# Successors took the memory that placement had reserved

**Found by** a model tester of the operator's tools.

**How it showed.** Under a cgroup limit that `create` just accepted, 3 of 6 upgrades under load lost the cache array to OOM kills.

**Cause.** The members' plans were subtracted only from `memory_mib`. Otherwise successors got seven eighths of what was unused at that moment, which included spares, buffers and unwritten tables.
With or without `memory_mib`, a standby could then start in the memory that successors held.

**Fix.** `supervisor/memory.rs` measures one capacity for placement and successors, and subtracts every member's full plan from it.
Successors may borrow the memory of free standbys. When a new slot needs it, they get the request that only a non-voter obeys, and the slot starts after their exit.
Charging free standbys instead was rejected on paper: they take all the room that members leave, so many hosts would never fill a successor first.

A successor was first charged only its table. A model tester of operations then showed 126 MiB under `memory_mib = 122`: one that waits for its margin behind a paused member keeps spares too.
It is now charged a member's whole plan, which by default is three times its table. `a_successor_starts_only_with_memory_for_its_spares` failed before.

**Cost.** A host without a member's room beyond its plans stops each member first, within the margin, as it already did under `memory_mib`.

**Tests.** `successors_get_neither_the_spares_nor_the_unwritten_tables_of_members` and `a_successor_returns_the_memory_of_a_standby_before_that_starts`.
