# The runbook for a fourth loss left the new volume exposed to the same failure

**Found by** a model tester of the operator's tools.

**How it showed.** The runbook merged the failure domains after `create`. The new volume had 4 members of each array in one domain, `status` was healthy, and that domain's loss lost the volume again.

**Cause.** An edit of `domain` moves nothing, and only placement checked the limit.

**Fix.** The edit is the runbook's first step. `status` fails and names a domain above the limit, as it does for voters that a move left there. There is no cost.

**Test.** `status_fails_while_a_domain_has_more_members_than_an_array_can_lose`.
