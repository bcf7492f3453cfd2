# `status` succeeded although standbys overfilled a domain

**Found by** a model tester of runbooks, on real processes.

**How it showed.** Two failure domains were merged in `hosts.toml`. Their members were within the limit, so `status` succeeded. But their standbys remained, and the next healing could put more than 3 members there with no command.

**Cause.** Placement counts each standby as a member, and `status` counted only occupied ones.

**Fix.** `status` counts as placement does, and fails for a standby on an unlisted host, whose domain is unknown. `assign-standbys` repairs both.

**Test.** `status_fails_while_standbys_overfill_a_domain_or_have_an_unlisted_host`.
