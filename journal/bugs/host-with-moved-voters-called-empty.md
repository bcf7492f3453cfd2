# A host was called empty while its members voted

**Found by** a model tester of planned work.

**How it showed.** Only a daemon was dead, and `move --dead` timed out. Its rerun printed `holds none`, and `check-restart` printed `no enclave would restart`. With another machine down, the approved reboot lost the array.

**Cause.** Both commands looked only at the slots that the layout gave the host.

**Fix.** `check-restart` uses [`SlotHosts`](placement-ignored-moved-voters.md). `move` ends only when the source reports no enclave or, if it is silent, when no array lists a member that may have been left there.

**Cost.** `check-restart` also counts a host's slots while they run on standbys, because they can return at any time.

**Test.** `a_silent_host_whose_moved_members_vote_is_not_empty`.
