# A hung enclave was never ended after another host had replaced it

**Found by** a model tester of operations, on real processes.

**How it showed.** One enclave was paused, and a standby took its slot. While a signer was connected, the slot never returned, so each hang used up a standby.
After a `move` of such a slot, every rerun timed out, and so did a drain.

**Cause.** A host killed a hung enclave only once its own successor voted. After a `move` it has none. For a return, the [dial test](slots-returned-beyond-the-signers-reach.md) needs the successor at the port that the hung process has.

**Fix.** The host also kills one that is asked to leave or has a successor beside it, once another host reports a voter that joined later.
A candidate, or a process that has not answered since its adoption, has no known occupancy. It needs a voter that [the current record lists](replaced-member-got-the-current-voter-killed.md).

**Rejected.** Skipping the dial test for such a successor would let the slot return behind a firewall. A first rule went by the record of the filled successor, and so did not cover `move`.

**Cost.** While it has such an enclave, a host asks every host for heartbeats.

**Open.** A daemon of an earlier release does not report whether its voter is current. A hung enclave of unknown occupancy therefore stays until that daemon is upgraded, as a model tester of keys showed.

`the_successor_of_a_replaced_member_copies_from_the_standby` waited for a successor beside a paused, replaced member, which the host now often kills first. A firewall now keeps that member from learning the record instead.

**Tests.** `the_slot_of_a_hung_member_returns_under_a_signer`, `the_slot_of_an_adopted_hung_member_returns_under_a_signer` and `a_move_ends_a_hung_member_once_its_target_votes`, which failed before,
`a_move_ends_an_adopted_hung_member_once_its_target_votes` and `only_a_later_voter_of_another_host_excludes_a_hung_member`.
