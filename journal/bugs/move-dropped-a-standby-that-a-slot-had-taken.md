# A move dropped a standby that a slot had just taken

**Found by** `chaos --operations --large-domains`, with seed 9107.

**How it showed.** Two hosts were dead. `move --dead` of one gave a member the room of a free standby, and the other host's slot healed on that standby between the command's status and its layout.
The domain then had 3 voters and a free standby. A test with the same race got 4 voters, so the domain's loss would have lost the array. `status` failed in both cases.

**Cause.** One generation both dropped the standby and added the member, by a status that could be seconds old.

**Fix.** The command first commits a generation that only drops the standbys. Once their hosts report it, no new enclave starts there, and a new status shows any occupant.
The domain limit is checked again by that status, and the command stops if the room is gone.

**Rejected.** A fresh status alone only shortens the race. Refusing while another slot is down would block `move --dead` after the loss of two hosts.

**Cost.** One more generation and status for each step in which a standby gives way. If the command stops in between, `assign-standbys` restores the standby.

**Not covered.** Silent hosts, memory and `assign-standbys` needed [further fixes](voters-on-dropped-standbys-were-not-counted.md).

**Test.** `a_slot_that_heals_during_a_move_overfills_no_domain`, which failed before.
`a_host_that_learns_a_layout_late_does_not_cause_a_fourth_loss` waits for the generation that moves the slots, which is now one higher.
The mock hosts of `a_legacy_host_gets_no_slot_of_a_volume_with_standbys` now report their generation, as real ones do.
