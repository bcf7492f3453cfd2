# `recover` gave up paused members of hosts that answered

**Found by** a model tester, on real processes.

**How it showed.** With the enclaves of four hosts paused and nothing dead, `recover --all --yes` destroyed 512 of 1,024 sectors: over a link with a round trip of 190 ms or more, or if a daemon fell silent for a few seconds after it had reported its paused member.

**Cause.** The command asked only the hosts that had answered the status within 1.7 s, of which a paused enclave takes 1 s. It also repeated its check until no refusal remained, and forgot the earlier answers.

**Fix.** `recover` and `declare-dead` ask every host, and wait up to 10 s. `recover` keeps each host's last report for the whole command, so only that host can withdraw a member.

**Cost.** Beside a machine that drops packets, each check waits 5 s for the handshake.

**Tests.** `recover_keeps_paused_members_whose_hosts_answer_late` and `recover_keeps_paused_members_whose_hosts_fall_silent_after_reporting_them`.
