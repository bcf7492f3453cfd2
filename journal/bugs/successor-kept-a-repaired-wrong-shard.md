# A successor kept a wrong shard that its incumbent had repaired

Argued from the design, and then reproduced by a schedule. A successor copies a wrong shard that has a valid tag. The scrub reports it, and the incumbent repairs its own. The handover then makes a healthy slot corrupt again, unseen, and three losses cost the sector.

Only the listed member gets a `RepairHint`, and a repair keeps the version, so the copy of the log does not carry it.

The incumbent now repeats each hint to its successors, and hands over only to one whose repair has asked for that sector.

**Not covered.** A wrong shard that nobody has detected moves with the slot, as one fault, until a read or the scrub finds it. So does one whose successor is cut off from the incumbent from the hint until it replaces that member as silent.
Only decoding every sector would show those, at ten times the copy's traffic. A host cannot create such a shard.
A successor of an earlier release ignores the hint, so it must be restarted to take the slot.

Test: `a_successor_repairs_a_copied_wrong_shard_that_its_incumbent_has_repaired`. The sweep now combines wrong shards with successors, which it used to avoid.

`a_successor_that_replaces_a_silent_incumbent_repairs_a_copied_wrong_shard` is expected to fail.
