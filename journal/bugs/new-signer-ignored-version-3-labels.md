# A new signer could not attach to members of protocol version 3 with a lost line

**Found by** a model tester of the core, who damaged one line's body on 7 members of be016f3. The old signer read the other sectors. The new one failed every attach as `Corrupt`, and `upgrade` did not finish.

**Cause.** Version 3 sends the label's bytes of a damaged cell as unverified. 9eba116 replaced them with label copies, and also removed the code that decodes them.

**Fix.** `gather/label.rs` decodes them again, beside at least 3 verified shards.

**The upgrade.** It stops with a margin error, as that of be016f3 itself does, and the volume serves meanwhile. A member of version 3 hands over only on the promises of 10 undamaged voters, and its peers of that version report a lost line as damage.
Forcing the swap would be worse: they send the unverified bytes only to signers, so no successor can get them, and the last label would go with them. After a write of the lost sector, the same command finishes.
`a_member_of_version_3_hands_over_beside_a_lost_line` is expected to fail.

**Why no rule passes it.** At the first handover all 13 voters run released code, and only the successor, the host and the command are new. These were examined by reading that code, and not built:

| way around the refusal | why it is unsafe |
|---|---|
| Pause or end the incumbent, so that its peers swap in the filled successor | That swap counts no margin. Version 3 reports only how many sectors are damaged, so the host cannot tell a lost one from one that needs the incumbent's spare. With 7 damaged cells, 6 successors get a shard of the label, and it takes 7: the upgrade would turn one lost sector into a volume that no signer can attach. |
| Give the successor the label | Version 3 sends those bytes only to a holder of the credential, which no enclave may have. A command could pass the label on in a new message, but the incumbent would still refuse, which leaves the row above without a margin. |
| Let `upgrade` write the sector | It would fence the signer, and replace `Corrupt` with a value that the signer never wrote. Only the signer knows what the sector may hold. |

**The same mistake elsewhere.** A new member that has refilled beside them has no label, yet counted toward margins because it had proven the line lost. After four restarts, an upgrade could so replace the last holders of the label. Such a member now counts as down in a margin.

**Tests.** `unverified_labels_of_version_3_complete_at_least_3_verified_shards` and `a_voter_without_the_label_of_a_lost_line_adds_no_margin`. The tester's script passes. A copy that then writes the sector and requires the upgrade to finish passes too.

**Cost.** Up to 252 decodes of one such label.

The cases that need a node of protocol version 1 to 4 ended with [the deletion of those versions](../protocol-versions.md#versions-1-to-4-are-deleted), as did their tests.
