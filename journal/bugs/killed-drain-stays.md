# A drain that is killed after its last request stays

**Open. Found by** a model tester, [by reading](leads-on-hosts.md).

**How it shows.** `restart-host --drain` is killed between `HoldDrain` and its output. The host starts no member until its reboot or `--undrain`, and `status` names it as drained.

**Why no fix is possible.** In one history the command is killed just before it prints `safe`, and in another just after. The host receives the same requests in both, and the same closed connection.
In the second, the operator may reboot at any later time, so the host must start no member: that reboot would remove members that another drain has counted. So it starts none in the first.
A further request after the output only moves the gap, and to the unsafe side: a command that is killed before that request has printed `safe` for a drain that expires.

**Test.** `a_drain_that_is_killed_after_its_last_request_ends` is expected to fail.
