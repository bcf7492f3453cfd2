# `upgrade` ended the joiners of a recovery

**Found by** a model tester.

**How it showed.** Five enclaves crashed during an upgrade, and `recover` timed out after 10 minutes.

**Cause.** The rolling replacement took a joiner for an empty slot, which costs nothing to replace. Below the read quorum, the refill needs every joiner that the majority seal has listed.

**Fix.** No command replaces a joiner of an array that lacks a read quorum. The upgrade waits for the recovery, and continues.

**Test.** `no_member_of_an_array_without_a_read_quorum_is_replaced`.
