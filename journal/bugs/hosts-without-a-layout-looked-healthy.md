# `status` succeeded while no host had the layout

**Found by** a model tester of healing.

**How it showed.** All daemons restarted without `state.json`. `status` succeeded and counted free standbys, but a killed enclave was never restarted.

**Cause.** The status ignored a missing layout.

**Fix.** It fails for a host that runs slots without one, and that host's standbys are not free. `assign-standbys` sends the layout to every host.

**Test.** `status_fails_until_the_hosts_have_a_layout_again`.
