# A new signer could not attach to members of protocol version 3 with a lost line

**Found by** a model tester of the core, who damaged one line's body on 7 members of be016f3. The old signer read the other sectors. The new one failed every attach as `Corrupt`, and `upgrade` did not finish.

**Cause.** Version 3 sends the label's bytes of a damaged cell as unverified. 9eba116 replaced them with label copies, and also removed the code that decodes them.

**Fix.** `gather/label.rs` decodes them again, beside at least 3 verified shards.

**The upgrade.** It stops with a margin error, as that of be016f3 itself does, and the volume serves meanwhile. A member of version 3 hands over only on the promises of 10 undamaged voters, and its peers of that version report a lost line as damage.
Forcing the swap would be worse: they send the unverified bytes only to signers, so no successor can get them, and the last label would go with them. After a write of the lost sector, the same command finishes.
`a_member_of_version_3_hands_over_beside_a_lost_line` is expected to fail.

**The same mistake elsewhere.** A new member that has refilled beside them has no label, yet counted toward margins because it had proven the line lost. After four restarts, an upgrade could so replace the last holders of the label. Such a member now counts as down in a margin.

**Tests.** `unverified_labels_of_version_3_complete_at_least_3_verified_shards` and `a_voter_without_the_label_of_a_lost_line_adds_no_margin`. The tester's script passes. A copy that then writes the sector and requires the upgrade to finish passes too.

**Cost.** Up to 252 decodes of one such label.
