# A `hosts.toml` without a host dropped its occupied standbys

**Found by** a model tester of the operator's tools, by reading.

**How it showed.** With a slot healed onto a host that the operator's file lacked, `assign-standbys` succeeded and removed that standby. Its member kept voting, but the layout no longer recorded it, and its failure domain was unknown to the command.

**Cause.** `remove_excess_standbys` treated an unknown domain as a full one.

**Fix.** No layout is committed while an array lacks a member's answer and has a standby on an unlisted host.

**Cost.** A dead host that has standbys must stay in the file until every member answers.

**Test.** `a_member_whose_standby_was_removed_votes_until_a_successor_has_filled` used this bug as its setup. It now expects the refusal, removes the standby by an edit of its host's domain, and keeps its other assertions.
