# `check-restart` approved a restart that a zone's loss would make fatal

**Found by** a model, by reading.

**How it showed.** In three zones, a host's restart leaves an array 3 or 4 spare members, and a zone has 5. `check-restart` printed "safe", by its default margin of 1, while a drain refused the same state.

**Fix.** In three or four zones the default is the largest domain, as for a drain. Elsewhere it stays 1, which 0.3.0 documents and its upgrade steps use, and the answer names a domain that an array could not lose meanwhile.

**Test.** `a_drain_in_three_zones_takes_no_member_out_of_its_array`.

**Second fix.** With five or more domains the command still exited with 0, although one domain's loss during the restart could lose an array, and a script reads no remark. The default is now the largest domain everywhere, as for a drain. A deployment of 5 to 12 hosts may need `--margin`. `one_drain_and_one_upgrade_cover_every_volume` has that case.
