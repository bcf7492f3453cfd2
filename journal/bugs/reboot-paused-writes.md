# One reboot paused writes at a reduced spare reserve

**Found by** a model tester of the limits, on real processes.

**How it showed.** With 1/32 of the reserve, one host rebooted and was back at once. Writes to each home paused until its fill had ended, and about 20,000 calls failed.

**Cause.** The host had [seen no exit](join-removed-a-silent-member.md), so its enclaves were candidates. The dead member stayed in the record, and held `stable` back until the swap.

## What the voters cannot decide

Take a second history, in which the member is cut off and the candidate runs on a copy of its machine. The voters get the same messages. Erasing the spares, with or without a `Join`, then takes a live slot down, and three crashes lose data.
So spare pressure and a timeout [permit nothing](spare-pressure-vacated-live-members.md). Only the host can have evidence.

## Fix

A daemon saves its voters' keys in `boot.json`, with the kernel's boot id and a digest of the machine's identifiers: its permanent MAC addresses, its DMI UUID if that is readable, and `/etc/machine-id`.
The same identifiers with another boot id mean that those members' memory is gone. A candidate then also sends a `Join` for such a member, if its array has a reduced reserve.

| case | effect |
|---|---|
| A copy of the disk on other hardware, or no readable hardware identifier | No evidence. The enclave fills first, as before |
| A restart of the daemon, or a damaged or missing file | The same |
| Restored files on the same machine | They name only members of earlier boots, which are dead |
| A host that lies | It could kill its member, or claim an exit, anyway |
| Four or more reboots | A `Join` needs a read quorum, and is no observed exit, so it permits no majority seal. The enclave stays a candidate, and reports no loss |
| A copy with the same disk, address and identifiers, while the original runs | A member that answers a probe stays. A silent one loses its slot for one refill, so that machine counts as failed |

Some hypervisors give every machine the same MAC address, so the last case exists. That is why the evidence is used only where a fill would pause writes, and a volume with the default reserve behaves as before.
Treating these members as dead everywhere would also end the stall of [three reboots beside a corrupt cell](join-removed-a-silent-member.md#cost-and-what-remains), and erasure's wait for a rebooted slot. It was rejected, because those end without losing anything, and the copy could then cost any volume a slot.

**Result.** 14 hosts, 16 homes, 1.2 million sectors, 5,000 updates/s and a round trip of 20 ms, on 4 shared CPUs, one run each: 16,048 calls failed before, and none after.

**The first version also saved joiners.** A model tester showed that a machine which reboots during each refill then joined every time, and ended every standby's fill. Now only the first boot joins, and a standby heals the slot after that.

**Cost.** That `Join` ends the fill of a standby for the same slot. After a second reboot during the refill, writes can pause until a swap. A daemon writes the file within 5 s of a member's first vote, and a reboot in that time still fills first. The enclave must be of this release.

**Tests.** `the_fill_after_a_reboot_pauses_no_write_at_a_reduced_spare_limit`, `a_rebooted_host_joins_before_its_fill_at_a_reduced_spare_limit`, `only_another_boot_of_the_same_machine_has_rebooted_members`, the two `a_copy_of_a_machine_removes_no` tests, and `reboots_without_a_read_quorum_report_no_blank_member`. The sweep gives every second rebooted slot this evidence.

## A paused member without a standby or memory for a successor

`a_pause_at_the_spare_limit_ends_without_memory_for_a_standby_or_a_successor` stays an expected failure, and no safe rule passes it. The member is alive, and the array must survive three other crashes after it resumes.
Each write that it has missed must so decode from the other nine, which takes a spare on at least one of them, whichever three crash: four spares per write. They would be erased only if another enclave held the slot's shard, and no host has memory for one.
Bounded memory therefore admits a bounded number of such writes. Killing the member is the operator's step, because it costs a slot.
