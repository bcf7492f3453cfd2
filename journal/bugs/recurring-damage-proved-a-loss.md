# Damage that recurred between two gathers proved a loss

Argued in [the design of the proof](../irreversible-steps.md), and then reproduced by schedules. The same sources have a corrupt cell just while they answer each of two gathers, and are repaired in between.
With at most two slots down at a time, a joiner voted without its shard, and a read reported `Corrupt`. A member would also have ended its hold.

The proof assumed that a shard that was lacking in both answers was lacking between them.

In protocol version 3, `FetchReply` carries `recurrence_count`. It rises when a sector that was once damaged is damaged again, and when a spare gets a bad tag. A slot counts toward a proof only if both its answers have the same count, and it has not finished a refill between them.

A count of all repairs was rejected: a member that repairs a large table would delay every proof, and every `Corrupt`, until it ends.

**Cost.** One byte per reply, and a sparse bitmap of the sectors that were ever damaged.

**Not covered.** A wrong shard with a valid tag is not lacking in any answer, so enough of those in two consecutive gathers still count as a loss. A host cannot create them.

Tests: `damage_that_recurs_in_a_second_gather_proves_no_loss` and `damage_that_recurs_in_a_second_read_is_not_reported_as_corrupt`.

## Members of earlier releases

They send no count, which was read as a count that never changes. Their bad cells now count in a proof as a silent slot does.
Such a member gives a lost sector up by itself, and then answers with the version and no shard. That answer counts, so a lost sector still reads as `Corrupt`.

The first attempt found no shortage at all in such a gather. The read then waited for members that had already answered. The shortage now starts a new gather, and only cannot confirm one.

**Cost.** With 8 or more bad cells, older members cannot name the version and so give nothing up. The sector then reads as `Unavailable`, and blocks a newer joiner, until it is written.

Tests: `damage_that_recurs_on_members_of_version_2_is_not_reported_as_corrupt` and `a_sector_that_members_of_version_2_have_given_up_is_reported_as_corrupt`.
