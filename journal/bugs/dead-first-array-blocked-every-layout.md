# Dead hosts of the first array blocked every change of the layout

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** Seven machines of the first of two volumes died. `move`, `create --hosts-from` and `down` then failed for good. When the second volume lost four machines, `recover` failed too, although candidates waited on its standbys. One volume on six hosts had the same problem after three had died.

**Cause.** Only a majority of the first array's slots could decide a generation. `recover` sent no order until it had moved slots.

**Fix.** `declare-dead --hosts` lets the other hosts [take the agreement over](../layout-takeover.md). If no layout can be decided, `recover` continues without its moves, provided that every array still gets a read quorum of enclaves.

**Cost.** Such a `recover` first waits 15 s for the votes.

**Tests.** `a_second_volume_recovers_and_moves_after_the_hosts_of_the_first_have_died` and `a_declaration_lets_a_minority_decide_and_replaces_what_the_declared_hosts_decide`.
