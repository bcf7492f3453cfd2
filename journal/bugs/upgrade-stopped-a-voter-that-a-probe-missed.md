# `upgrade` stopped a working voter before its successor had filled

**Found by** a model in the logs of the operations chaos, on an overloaded machine, and then reproduced with a firewall.

**How it showed.** A slot was down for a refill during an upgrade, although its host had the memory for a successor. The array had granted the margin.

**Cause.** One failed probe makes `status` show a voter as unreachable. The command planned a prefill only for members that were voters or silent.

**Fix.** Every unreachable member that stays on its host gets one. The host skips it if the enclave does not vote.

**Test.** `a_voter_that_a_probe_has_missed_waits_for_its_successor`.
