# A client kept a channel to an ended member, and never reached the next one

**Found by** a model tester, with 30 seeds of `every_message_has_its_own_sender_and_receiver_and_all_members_reconnect` instead of 3.

**Cause.** A member that ends while its `OPEN` is unanswered sends no `CLOSE`, and answers the `ACCEPT` with a single one. If the host dropped either, the client kept the channel, because other arrays kept the session alive. The slot looked connected, and each dial for the next member's key ended at that channel. The client sent nothing on it, because its messages named the new key. So the slot stayed down for that signer until the session ended. A delayed `OPEN` leaves the same channel, so repeating that `CLOSE` would not be enough.

**Fix.** While messages for a key have no channel, the endpoint sends a `HINT_REQUEST` each second on the channels that hold that slot. One that has ended at the other side elicits a `CLOSE`.

**Test.** `a_client_reaches_the_next_member_although_it_has_a_channel_to_one_that_has_ended`.
