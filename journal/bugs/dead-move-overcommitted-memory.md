# `move --dead` left no room for spares

**Found by** a model's review of the documents.

**How it showed.** Reproduced with `memory_mib`: the command gave hosts a third member that fitted only without spares. One paused member makes all others grow their spares at once, so several hosts could run out of memory together.

**Cause.** A fallback placed members by their resting size, on the view that such a member is better than none. It endangers the host's other voters too.

**Fix.** The fallback is gone.

**Cost.** On full hosts the slots stay down until the operator adds a host or memory.

**Test.** `the_slots_of_a_dead_host_move_only_where_their_spares_fit`.
