# The last member of 0.1.0 under a newer host could not be moved

**Found by** a model's review of the documents.

**How it showed.** Reproduced with mock hosts: `move` changed the layout, and never told the source to end the member.

**Cause.** The command sent that request only while the status listed such a member. After the change the status lists the successor instead.

**Fix.** It also sends it for a slot that was moved without a prefill and that another host may still run. The host ends only enclaves that cannot ask to leave.

**Test.** `the_last_legacy_member_under_a_current_host_is_ended_for_its_move`.
