# Voters on dropped standbys were not counted

**Found by** a long `chaos --operations` run, whose seed and log are lost, and then by reading. A model tester of healing found the first two cases on real processes, and lost an array by the first.
Six further runs of 10 minutes did not repeat the violation, so which case that run met is unknown. Its check is right.

**How it showed.** A failure domain had 4 voters of an array, or 3 and a standby. A host ran more members than its `memory_mib` holds.

**Cause.** A member keeps voting when a layout drops its standby, and the layout then has no trace of it.

| case | fix | test |
|---|---|---|
| Once that host's daemon was silent, no command counted the voter, and `check-restart` called the host empty | A member that no host reports counts on every silent host, unless it is the slot's first | `a_voter_on_a_dropped_standby_counts_while_its_daemon_is_stopped` |
| Its memory was not charged, and no step of a `move` checked memory again | A host is charged every slot that it runs. Each step checks a target that runs another host's slot | `a_voter_on_a_dropped_standby_keeps_its_memory` |
| `assign-standbys`, and the end of a `move`, exchanged standbys in one generation | Every standby whose room is reused leaves in a generation of its own, and a new status decides on the new one | `slots_that_heal_while_a_standby_changes_its_host_overfill_no_domain` |
| A slot that moved from a standby within its domain kept that standby, and another slot's was dropped | A standby goes first if its occupant already counts in the domain | `a_slot_that_moves_within_its_domain_gives_up_its_own_standby` |
| A host that had missed the layout started an enclave on its dropped standby | While a slot is due, a host first asks the hosts that answer for their layout | `a_host_that_has_missed_a_layout_starts_no_enclave_on_its_dropped_standby` |
| `move --from` that host omitted the voter, and timed out | It moves it, like a slot on a listed standby | `a_move_includes_a_voter_on_a_dropped_standby_whose_own_host_is_dead` |

The memory case failed before in the tester's script, and each other one in its test. `move` also checks that its source is empty after it has dropped that host's standbys, which has no test.

**Rejected.** Restoring the standby when the second status shows an occupant does not cover a command that is killed in between.

**Cost.** While a member is unreported, domains with silent hosts have less room, and margins refuse more. After two hosts have died, the first `move --dead` can ask for the second before it succeeds, now also without standbys.
An exchange of standbys takes one more generation, and a command that is killed in between leaves fewer until `assign-standbys`. A host with a standby sends one more request per peer and round while a slot is due.

**Not covered.** An earlier release's command has none of these rules. Silent hosts needed [further fixes](silent-hosts-used-dropped-standbys.md).
