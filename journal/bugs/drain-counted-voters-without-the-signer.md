# A drain stopped the volume beside voters that the signer could not reach

**Found by** a model tester, on real processes.

**How it showed.** A firewall hid three hosts from the signer. `check-restart` and a drain called a fourth host safe, and every call then failed. No data was lost.

**Cause.** Both counted the voters that reach each other.

**Fix.** While most members of an array have the signer's session, a voter without it counts as down for both commands.

**Still open.** The members' own rule for leaving does not know the others' sessions. So a `move` or an `upgrade` that has no memory for a successor can still do this, and `CAN LOSE` counts such voters, beside the warning of `status`.

**Test.** `a_voter_without_the_signers_session_counts_as_down_for_a_restart`.
