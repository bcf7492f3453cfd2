# A promised successor kept a declared death from ending a stalled seal

**Found by** the simulator, with seed 27021201479 on 5397e833.

**How it showed.** Two of 8 members had rebooted, and one shard of an open write was corrupt. The operator declared both members dead, but the array stayed sealed for ever.

**Cause.** Such a level stalls until a record removes every dead member, which takes a `Join` for each. A candidate with shards sends one only if it has promised, and knows that its slot's member is dead.
One slot had two candidates. A successor on another host had promised, so the voters asked no other. But `declare-dead` informs only the slot's own host, whose standby was ready and had not promised.

**Fix.** While its level is stalled, a voter asks every ready candidate for a promise.

**Rejected.** A `Join` from every ready candidate after 5 s. One that is only catching up would lose its swap, and refill.

**Cost.** Beside a stalled level, a second candidate of a slot cannot be cancelled before the next record.

**Test.** `a_declared_death_ends_a_stalled_seal_although_another_hosts_successor_has_promised`.
