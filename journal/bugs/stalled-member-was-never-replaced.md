# A paused or half-connected member was never replaced

The paused case was a documented limit. A model tester of histories found the other on real processes.

## Symptom

`wait_erased` never finished, and with a reduced spare limit all writes stopped, while a member was paused on a host that answered, or reached only one other host.

## Cause

A slot counted as working if its host's last status showed a voter, or if one peer heard it. A voter that heard the member also refused its standby, which needs 10 holders.

## Fix

Each voter reports the members that hold `stable` back: silent ones, and those whose log stays below `commit`. Heartbeats carry the reports, and a member that most slots report counts as down.
Voters accept a standby for such a member. All of this is a hint, and the swap needs the same proofs as before.

An array may have no free standby, so a host also starts a successor beside an enclave that has not answered for two grace periods and 10 s. It kills the old enclave once the successor votes, which frees the port.
That cannot help a member that is cut off, or a host without memory for a second table: only removing a live member would end that pause.
`a_pause_at_the_spare_limit_ends_without_memory_for_a_standby_or_a_successor` is expected to fail.

No fix keeps what the pause protects. With 3 members silent, a write reaches 10. If the 3 return and one of the 10 crashes before they have caught up, 9 members must hold the whole sector, so each needs 1/9 of it instead of 1/10.
That excess grows with every sector written, and the spare limit is the memory for it. At the limit the array can only pause, take memory that the host lacks, or acknowledge writes that this one crash loses, which was [an earlier bug](spare-pressure-vacated-live-members.md).
A host that killed its hung enclave and started a blank one would need no memory, but would let a timeout destroy live shards: after a pause of 3, one crash during the refill would lose the array.
An operator can accept that risk: `killing_the_paused_members_ends_a_pause_at_the_spare_limit_without_more_memory`.

A first design went by `applied`. A voter that holds for one standby reports a low `applied` too, so every slot would have got a standby.

## Tests

`standbys_end_a_pause_at_the_spare_limit_although_the_paused_members_host_answers`, `a_successor_ends_a_pause_at_the_spare_limit_in_an_array_without_standbys`, `a_member_behind_a_firewall_does_not_block_erasure_although_its_host_answers` and `a_standby_ends_a_pause_at_the_spare_limit_although_a_few_voters_hear_the_incumbent`.

## Cost

A host wakes each enclave of an array with standbys six times per grace period, and any other once.
