# A takeover before `recover` destroyed the only copy

A model tester killed four members of a home. Then a second signer called `Volume::attach`, or a standby waited while the signer's network failed for 4 s. Both attached although they could not use that home, and 2,048 of 2,048 sectors were lost.

**Cause.** The owner objected only during its rewrite, and its report of a silent home even counted as permission. A fenced signer wiped everything at once.

**Fix.** An attach waits while the owner has bodies of a home that shows it no quorum. A standby cannot know that, so [a fenced signer](../only-copy.md#why-a-fenced-signer-may-write) keeps its values, rewrites a home that it still owns, and otherwise offers them to the version proof.

**Cost.** A fenced signer's wipe takes a round trip, and waits for a silent home.

**Tests.** `a_forced_attach_before_the_recovery_fails_and_names_the_only_copy`, `a_successor_attaches_a_recovered_home_after_the_fenced_signer_has_restored_it`, `a_signer_that_is_cut_off_during_the_recovery_keeps_its_copy_for_the_version_proof`, and on real processes `a_signer_that_is_fenced_after_the_recovery_offers_its_sectors_once_the_volume_is_unused`.

Two tests required the old behavior. `a_standby_waits_while_the_owner_restores_an_array` expected the takeover, and the loss, if the restored array was silent. `a_fenced_signer_keeps_no_plaintext_once_its_silent_home_has_answered` expected the wipe before that answer.
