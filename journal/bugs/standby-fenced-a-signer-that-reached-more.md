# A standby that missed a home fenced a healthy signer

Found with a firewall between a standby and one of four homes. Its attach needed only the cache array, so it fenced a signer that served every sector,
and then failed a quarter of its own requests.

An attach now starts with a probe of every array; [attach-check.md](../attach-check.md) has the rule.
`a_standby_that_misses_a_home_does_not_fence_a_connected_signer` is the test.
