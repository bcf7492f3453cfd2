# A drain stopped the volume beside voters that the signer could not reach

**Found by** a model tester, on real processes.

**How it showed.** A firewall hid three hosts from the signer. `check-restart` and a drain called a fourth host safe, and every call then failed. No data was lost.

**Cause.** Both counted the voters that reach each other.

**Fix.** While most members of an array have the signer's session, a voter without it counts as down for both commands.

`CAN LOSE` counts the same way. `move`, `upgrade`, `convert` and `rebalance` wait before they replace a voter without which the signer would lack the margin, and name the cause at their timeout. A voter without the session can always be replaced, because moving it is the remedy.

**Rejected.** A higher `leave_margin` would hold back only a member without a successor. But a member that has just joined lacks the session for a moment, and the raised margin would then fail the command.

A path can also fail after a step has begun. So each `ProbeReply` tells whether its sender has the owner's session, and a member that would vacate its slot counts by the same rule, up to its last probe before the `Accept`. That costs one byte per reply. A refusal only delays the leave, because the host repeats its request.

**Limits.** Members of 0.4.0 or older count as connected, and a session ends only some seconds after its path has failed. `loss_tolerance` in `status --json` counts among the members only.

**Tests.** `a_voter_without_the_signers_session_counts_as_down_for_a_restart`, `a_voter_without_the_signers_session_lowers_can_lose`, `a_voter_without_the_owners_session_counts_as_down` and `no_voter_is_replaced_while_the_signer_would_lack_the_margin`. `a_voter_of_version_6_without_the_owners_session_counts_as_down` shows what remains, and is expected to fail.
