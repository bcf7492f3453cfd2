# `assign-standbys` did not restore lost builds

**Found by** a model tester of runbooks, on real processes.

**How it showed.** Hosts had lost their `builds` directories. `assign-standbys` succeeded and uploaded nothing. A host fetches a build only from other hosts, so none starts an enclave once all have lost it.

**Cause.** The command uploaded builds only to hosts that got a new address. A damaged copy in the operator's directory also counted as present.

**Fix.** It uploads each build to every answering host of the layout that lacks it. It first replaces its own copy from a host if that is missing or damaged.

**Test.** `assign_standbys_restores_lost_and_damaged_builds`.
