# `check-restart` refused a healthy volume

**Found by** the upgrade check, in one of three runs.

**How it showed.** During the upgrade from 0.4.0, it said that array 0 would have too few voters. On 7 hosts beside a signer that attached and closed in a loop, 24 of 400 runs refused, and none of 100 without the signer.

**Cause.** A voter without the signer's session [counts as down](drain-counted-voters-without-the-signer.md). A status that meets an attach or a close sees sessions with only some voters, and the command decided on one status.

**Fix.** While its refusal comes with such voters, the command takes a new status, for up to 10 s. Any other refusal is immediate. In the same loop, none of 400 runs refused. A drain, `move` and `upgrade` already poll, so they only wait for a moment.

**Rejected.** For a while the upgrade check repeated the command until it succeeded, which hid the bug.

**Tests.** `a_signer_that_attaches_or_closes_does_not_make_a_restart_unsafe` and `a_restart_is_unsafe_if_sessions_or_voters_stay_missing`.
