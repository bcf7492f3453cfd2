# Silent hosts used their dropped standbys

**Found by** a model tester of hosts, on real processes, after the [previous fixes](voters-on-dropped-standbys-were-not-counted.md).

**How it showed.** A `move` took the room of a silent host's standby. A slot then healed there, the domain had 4 voters, and its reboot lost the array.

| cause | fix | test |
|---|---|---|
| A rebooted host started the slots of `standbys.json` by its saved layout if no peer answered within 1 s | It starts them once hosts with most of the array's slots have confirmed the layout. Running enclaves are adopted as before | `a_rebooted_host_resumes_no_slot_on_its_dropped_standby` |
| Commands took a silent host's standby as free if no member was missing. But a candidate can wait there, and joins without its daemon | The standby stays and counts in its domain, until `move --dead` retires its host or `hosts.toml` omits it | `the_standby_of_a_silent_host_counts_in_its_domain_until_that_host_is_moved_as_dead` |

Both tests failed before. `a_host_that_has_missed_a_layout_starts_no_enclave_on_its_dropped_standby` now drops the standby with `move --dead`.

**Cost.** A rebooted standby starts one round later, and not while most hosts are silent. `assign-standbys` no longer frees the room of a silent host's standbys, even with `--standbys 0`.

**Open.** `move --dead` cannot stop a machine that still runs, and neither can its removal from `hosts.toml`.

- Its waiting candidate could still join, until [a later fix](waiting-candidate-joined-on-a-retired-host.md).
- An earlier release's daemon can still start an enclave there (`check_old_daemon_on_dropped_standby` of `scripts/check-upgrade`).

**Superseded.** The [arrays now enforce the limit](../failure-domains.md), so this fix, its cost and its tests are deleted (`planned_work/domain_limit.rs`).
