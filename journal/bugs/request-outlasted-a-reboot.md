# A request waited 120 s for a host that had rebooted

**Found by** a model tester, in `create` and `down`, on machines in network namespaces.

**How it showed.** A host lost power after it had acknowledged a request, and was back a second later. The command failed only after 120 s.

**Cause.** The caller sent nothing further, so no reset told it that the connection had ended.

**Fix.** Control connections send a TCP keepalive probe after 5 s of silence. Unanswered probes end none before the request's own timeout, so a machine that stays off still takes 120 s.

**Test.** `a_connection_probes_for_a_reboot_and_outlasts_a_partition_of_the_request_timeout` checks the socket's options. The reboot itself needs network namespaces, and was run by hand.
