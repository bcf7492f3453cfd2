# A standby fenced a paused signer

Found by a model tester, on real processes. The guide promised that a standby keeps waiting for a paused signer, and it took over after 6 s. No write was lost.

**Cause.** Each inquiry makes the members test the owner's session, and 11 unanswered probes ended it. A paused process and a dead machine answer no probe. They differ only in that the first one's kernel acknowledges the segments.

| option | verdict |
|---|---|
| Test the session less often | A dead machine's takeover then takes up to 28 s, and a longer pause is still fenced |
| Keep every session whose segments are acknowledged | A proxy acknowledges for a dead machine, so the volume would have no signer until the proxy's own timeout, typically 15 minutes |
| **Keep it only if no proxy is between the two** | Chosen. The signer sends its socket's address in a record of protocol version 7, and the enclave compares that with its peer's |

**Fix.** Such a socket gets a `TCP_USER_TIMEOUT` of 5 s. When its probes expire, the enclave turns on TCP keepalives. It sends no test while one is unanswered: at first it sent 500 before the expiry, which overflowed the receive buffer, and one of 11 pauses ended in a takeover. A timeout of the kernel now counts as a timeout, and no longer as the signer's exit.

**Cost.** Nothing replaces a paused signer until someone kills it or forces an attach, and a silent home blocks that attach for as long as the pause lasts. With the signer's packets dropped by a firewall, the takeover took 6.4 s, against 6.1 s before, in one run each on a busy machine.

**Open.** Behind NAT, a proxy or vsock, a paused signer and a dead machine give the members the same input, so any rule either fences the first or never replaces the second. `a_standby_waits_for_a_paused_signer_behind_a_proxy` is expected to fail. The kernel also ends a connection whose receive window stays closed for 5 s, as when the pause meets a bulk read.

**Tests.** `a_paused_client_keeps_its_session_only_without_a_proxy` and `a_standby_waits_for_a_paused_signer_until_it_is_killed`. Three tests that need the sessions of a paused signer to end now run behind proxies. The kernel's timeout needs a firewall, and has no test in CI.
