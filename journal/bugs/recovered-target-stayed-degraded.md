# A recovered target stayed degraded after its online migration

**Found by** a model tester, on real processes, in 2 of 2 runs.

**How it showed.** A target with tombstones had a fourth loss and was recovered. The repeated `migrate_to` succeeded, but `status` reported 10 sectors that the home could not decode, until the signer restarted.

**Cause.** The [repair at the attach](status-reported-intact-sectors-as-lost.md) was left out for a migration's attachment. An online migration goes on to serve with that attachment, and does not copy an equal tombstone again.

**Fix.** That repair waits for the activation instead.

**Cost.** The same scan that any other attach makes.

**Test.** `the_signer_of_an_online_migration_repairs_the_tombstones_of_a_recovered_target`.
