# One reboot paused writes at a reduced spare reserve

**Found by** a model tester of the limits, on real processes.

**How it showed.** With 1/32 of the reserve, one host rebooted and was back at once. Writes to each home paused until its fill had ended, and about 20,000 calls failed.

**Cause.** The host had [seen no exit](join-removed-a-silent-member.md), so its enclaves were candidates. The dead member stayed in the record, and held `stable` back until the swap.

## What the voters cannot decide

Take a second history, in which the member is cut off and the candidate runs on a copy of its machine. The voters get the same messages. Erasing the spares, with or without a `Join`, then takes a live slot down, and three crashes lose data.
So spare pressure and a timeout [permit nothing](spare-pressure-vacated-live-members.md).

## A fix that was undone

A daemon saved its voters' keys with the kernel's boot id and a digest of the machine's identifiers: its permanent MAC addresses, its DMI UUID and `/etc/machine-id`.
The same identifiers with another boot id counted as proof that those members' memory was gone, and at a reduced reserve the candidate then sent a `Join`.
On 14 hosts with 16 homes, 1.2 million sectors and 5,000 updates/s, the failed calls of one reboot fell from 16,048 to none, in one run each.

It [opened a loss](machine-copy-replaced-silent-members.md), which is worse than a pause, so it is removed.

## Why no safe fix was found

A host has no evidence either. A copy of a virtual machine can have the same disk and identifiers, and gets a new boot id, so its daemon reads exactly what it reads after a reboot.
The two histories above thus agree on every input of every running process, and a rule that frees the spares in one frees them in the other.

| option | verdict |
|---|---|
| Join only while the array keeps a margin | The copy still takes a live slot down, and three crashes then lose data |
| Trust a marker that a clean shutdown writes | A snapshot that was taken while the machine was off has it too. One that names the exited keys is safe, but a crash or a power loss writes none |
| Count the candidate's copy of a write, and erase its spares | The old member then lacks a write that has no spares, so the candidate's exit takes a live slot down. That is the `Join` again, for those sectors |
| `create` refuses a reduced reserve without `--spare-limit` | Existing volumes keep the pause, and commands that work with 0.4.0 would fail. It is also what [keeps arrays spread](small-hosts-concentrated-arrays.md) over small hosts. `create` reports the choice and its effect |

The operator has the evidence, and `declare-dead` ends the pause.

**Test.** `the_fill_after_a_reboot_pauses_no_write_at_a_reduced_spare_limit` is expected to fail.

## A paused member without a standby or memory for a successor

`a_pause_at_the_spare_limit_ends_without_memory_for_a_standby_or_a_successor` stays an expected failure, and no safe rule passes it. The member is alive, and the array must survive three other crashes after it resumes.
Each write that it has missed must so decode from the other nine, which takes a spare on at least one of them, whichever three crash: four spares per write. They would be erased only if another enclave held the slot's shard, and no host has memory for one.
Bounded memory therefore admits a bounded number of such writes. Killing the member is the operator's step, because it costs a slot.
