# A replaced member's old sessions got the current voter killed

**Found by** reading, after a model tester's lead that sessions outlast the 25 s for which a kill waited. A test on real processes confirmed it.

**How it showed.** A machine was paused, and a standby took its slot. That voter hung across its daemon's restart. When the first machine resumed behind a firewall, the standby's host killed the slot's current voter.
With three other members lost, that is the loss of the array.

**Cause.** A host that did not know a hung enclave's occupancy took any unsealed voter with sessions to most members as the current one. Probes are counted, so sessions outlast a pause, and a daemon that paused too had not seen it.
Daemons of earlier releases did not report such a voter at all, so beside them the hung enclave stayed, and a `move` timed out.

**Fix.** The host asks every host for new statuses. It kills only if the slot's other enclave and more than half of the members are unsealed in one segment, because a later record needs a promise from one of them.
That rule also replaces the two on one host that went by sessions: for a [hung successor](hung-successor-blocked-its-slot.md) and for an [adopted pair](adopted-successor-never-got-its-port.md).
A known occupancy still needs only a voter that joined later. That report may be of any age, because join segments only rise, and an enclave has one in its life.

**Cost.** The kill needs the daemons of most members, of a release after 0.2.0, and an array that is not in a seal. Until it has that proof beside a voter, each of the host's rounds takes up to 3 s longer. It no longer waits 25 s.

**Tests.** `a_replaced_member_that_resumes_with_its_sessions_does_not_get_the_hung_voter_killed` and `check_move_of_hung_member` of `scripts/check-upgrade`, which failed before, and those of `standby/current_record.rs`.
