# An array was reported as lost while ranges of a second joiner were on their way

A model tester of the protocol's fixes delayed the large packets to one joiner while another refilled, and then restarted three members. `status` said `lost`, and the array recovered.

The [earlier fix](delayed-range-reported-as-a-loss.md) assumed that no reply exists for an unrequested range. But a decoder sends each range to every joiner.

A joiner now counts only after its own [refill check](../../docs/protocol.md#refill) has shown that no range is on its way. Counting no joiner at all was rejected, because it would hide every loss during a refill.

The first version waited for a `Join`, which the candidates of a rebooted host never send. They now send `IncumbentIsMissing` (`a_reboot_that_blocks_a_joiners_refill_is_reported_as_a_loss`).

Cost: three messages in protocol version 3. The report comes some seconds later. A joiner does not count while a remaining member is silent or runs an older release. Restarting the joiner makes its slot blank, which counts.
The check relies on the order of a session's frames, which a hostile host can change. It also takes a member for dead if no peer has a session with it and a blank enclave asks for its slot.

Tests: `an_array_that_delayed_refill_replies_restore_is_not_reported_as_lost` and `a_joiner_is_not_lost_while_a_decoder_has_a_session_with_a_dead_member`. With `a_loss_at_the_first_or_last_range_of_a_refill_is_reported`, they replace `a_joiner_counts_as_lost_only_if_delayed_replies_cannot_complete_its_refill`, which asserted the wrong rule.
The sweep did not run the check at first; [it does now](oracle-excused-the-protocols-own-losses.md).

An earlier tester's script of a reboot during a refill expects `Lost` from the signer's reads, and gets the right data: all its sectors [have cache lines](lines-of-a-lost-home-were-unreadable.md). It passes with fewer lines than sectors, and with a write in place of the reads.
