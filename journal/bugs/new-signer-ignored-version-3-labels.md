# A new signer could not attach to members of protocol version 3 with a lost line

**Found by** a model tester of the core, who damaged one line's body on 7 members of be016f3. The old signer read the other sectors. The new one failed every attach as `Corrupt`, and `upgrade` did not finish.

**Cause.** Version 3 sends the label's bytes of a damaged cell as unverified. 9eba116 replaced them with label copies, and also removed the code that decodes them.

**Fix.** `gather/label.rs` decodes them again, beside at least 3 verified shards.

**Test.** `unverified_labels_of_version_3_complete_at_least_3_verified_shards`.

**Cost.** Up to 252 decodes of one such label.

**Not checked.** The tester's script was not run again. Version 3 sends these bytes only with labels, so a new member's repair does not get them, and an upgrade beside a lost line may still stall.
