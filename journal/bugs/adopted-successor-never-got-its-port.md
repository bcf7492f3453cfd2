# A successor that was adopted during its fill never got its port

**Found by** a model tester of the core, on real processes.

**How it showed.** A member hung, its host started a successor, and the daemon restarted during the fill. The successor voted, but the hung process kept the port for ever, so no signer reached the slot.

**Cause.** The new daemon had no status of the hung process, so the rule for the kill needed to know that the successor had started after its silence began. Only the daemon that started the successor knew that.

**Fix.** For two adopted enclaves of one array, the kernel's start times give the order. The older one is killed if it has never answered, and the newer one votes and has sessions with most members.

**Cost.** The timeout for a hung enclave starts again with the daemon.

**Test.** `a_hung_enclave_is_killed_although_its_daemon_restarts_while_its_successor_fills`, which failed before.
