# A successor kept a wrong shard that its incumbent had repaired

Argued from the design, and then reproduced by a schedule. A successor copies a wrong shard that has a valid tag. The scrub reports it, and the incumbent repairs its own. The handover then makes a healthy slot corrupt again, unseen, and three losses cost the sector.

Only the listed member gets a `RepairHint`, and a repair keeps the version, so the copy of the log does not carry it.

The incumbent now repeats each hint to its successors, and hands over only to one whose repair has asked for that sector.

**Not covered.** A wrong shard that nobody has detected moves with the slot, as one fault, until a read or the scrub finds it.
Only decoding every sector would show it, at ten times the copy's traffic. A host cannot create such a shard.
A successor of an earlier release ignores the hint, so it must be restarted to take the slot.

Test: `a_successor_repairs_a_copied_wrong_shard_that_its_incumbent_has_repaired`. The sweep now combines wrong shards with successors, which it used to avoid.

## A successor that is cut off from its incumbent

It never got the hint, and kept the shard when it replaced that member as silent. The incumbent's repair needs a read quorum anyway, so in protocol version 4 its request says that it follows a hint (`FetchSuspect`).
Each peer remembers those sectors for the slot, and sends the hint to any candidate that it accepts. Test: `a_successor_that_replaces_a_silent_incumbent_repairs_a_copied_wrong_shard`.

Decoding all ranges again once the incumbent is silent was rejected: the slot would be down for a whole refill, which a successor exists to avoid.
A peer's swap does not wait for the repair, because a candidate of an earlier release ignores hints and would never heal the slot. So a hint that is lost from every peer leaves the shard to the scrub.
