# `down` needed `--force` after an upgrade

**Found by** a model tester, who upgraded from another volume's directory.

**How it showed.** The signer had closed its volume. After `upgrade`, `down` said that too few members had heard that.

**Cause.** Only the members at the time of the close got `OwnerHasDetached`, and the upgrade replaced them all. The directory made no difference.

**Fix.** Whenever a record lists a new member, the others send it `DetachedOwner` with the key of the record's owner, if that has closed. The key ties the message to one attach, so a late copy says nothing about a later signer. The probe of a command that spares a paused signer reads the same flag.

**Limits.** Members of 0.4.0 cannot send the message, so after an upgrade from that release `down` still needs one `ramvault read --force` first. A lost message has the same effect, and never permits an erasure.

**Cost.** Up to 12 messages of 34 bytes per join, and only while the volume is closed.

**Test.** `down_needs_no_force_after_an_upgrade_of_a_closed_volume`. `the_successors_of_members_of_version_6_know_that_the_volume_is_closed` shows what remains, and is expected to fail.
