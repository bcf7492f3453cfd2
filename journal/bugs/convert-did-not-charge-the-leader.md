# `convert` did not charge the leader's successor

**Found by** a model tester.

**How it showed.** With no fault, `convert` waited for its whole timeout on a host that had memory for the joining member only. A member then waited to leave for good.

**Cause.** The first member to join a dedicated enclave makes the host replace that enclave too. The plan did not count that second table. The host then chose to stop the member first, which no command had permitted.

**Fix.** The plan charges both tables, and refuses with their size before it changes anything. Letting the leader stop first would take a voter from a second array, which a zonal deployment cannot afford.

**Test.** `a_conversion_is_refused_if_the_leader_has_no_room_for_its_successor`.
