# `declare-dead` removed paused members whose host answered

**Found by** a model tester of the healing fixes.

**How it showed.** During a `move`, the source host's three members were paused for 10 s. The command gave them up, and one further crash lost the array.

**Cause.** The check read the one answer per slot that `status` keeps, which was the blank successor's. A paused voter on a standby that the layout had dropped was hidden in the same way.

**Fix.** The command asks every answering host for all its slots, and refuses if any runs an enclave for the slot that has not said that it is blank. It also refuses a `hosts.toml` that omits a standby's host.

**Cost.** A paused process that is no member also blocks the command. The error names its process id.

**Tests.** `declare_dead_refuses_paused_members_on_the_source_host_of_a_move`, `declare_dead_refuses_a_paused_member_on_a_dropped_standby`.
