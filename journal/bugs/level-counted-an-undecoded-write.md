# A level counted a committed write that its members could not decode

Found by the durability oracle in 1 of 1,000,000 seeds (300,148,920). Two earlier sweeps of that size had passed.

1. A write commits with one shard on each of 13 members.
2. Member A is cut off before it learns of the commit, so its shard stays provisional.
3. Three other members have a corrupt cell of that sector. Ten shards remain, which is within the fault limit, but only with A's.
4. A seal needs the spares. The members cannot decode them, and give up on them because the write is committed. The level counts that as holding it.
5. A second seal finishes. A returns, cannot tell whether its entry was rolled back, and erases it. Nine shards remain.

It is [an earlier bug](level-counted-single-shards.md) by another route. Giving up on a committed write was thought safe because a slow holder can still supply it, which is true only for one record.

An unforced level now stops below such a write until it is repaired or overwritten, or `stable` has passed it. The seal then waits for A, or for its replacement, as it does for a damaged uncommitted write. Without corruption nothing changes.
`no_level_passes_a_write_that_only_a_holder_without_its_commit_can_complete` is the schedule.
My first fix waited for `stable` alone. With dead slots that never comes, and 2 of the same million seeds then sealed for ever. One of them lacked only a spare, which nothing repaired, so that now starts a repair.

An independent check found the same stall by script. It also found the price: beyond the fault limit, with one dead member and three corrupt cells, an attach now waits for that member's replacement, where only the sector used to fail.

This fix was incomplete. It missed writes [of an earlier segment](open-durability-seeds.md), and those [of a forced level](forced-level-forgot-its-writes.md).

The same sweep found two lesser faults:

- A replaced member whose peers had all been replaced too never learned it, because its only message to the new members was its old record, which nobody answered. Its successor copied from it for ever. An older record from an unlisted enclave now gets the newer one.
- The oracle's excuse for a detached spare ended at the member's `last`, although the host had also altered provisional cells beyond a gap. It now ends at the newest of those.
