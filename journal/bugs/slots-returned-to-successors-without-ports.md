# Slots returned to successors that could not get their ports

**Found by** a model tester of the healing fixes.

**How it showed.** A member hung, its daemon was restarted, and a standby healed the slot. The standby then handed over to a successor beside the hung process, which no signer could reach. Four such slots stopped a healthy volume. A hung candidate had the same effect. The bug came with successors for unresponsive enclaves.

**Cause.** The host killed only an enclave whose last status showed an earlier occupancy. The standby's probe of the port succeeded, because the hung process's backlog accepted it.

**Fix.** One rule, `may_kill_after_swap`, decides both whether the host kills the enclave and whether its successor counts for healing. It now covers a candidate that has been silent since before its successor started. It excludes an enclave that was adopted while hung: that one's array is unknown, and with a wrong state file it may vote in another volume. Its slot stays on the standby.

**Open.** Without a standby, the slot of such an enclave stays down until the process resumes or an operator kills it: `the_slot_of_an_unidentified_enclave_heals_without_a_standby` is expected to fail. Killing it by its socket name was rejected, because that name has no array id.

**Tests.** `a_slot_returns_only_once_an_unidentified_enclave_has_freed_its_port`, `a_paused_candidate_is_killed_once_its_successor_votes`.
