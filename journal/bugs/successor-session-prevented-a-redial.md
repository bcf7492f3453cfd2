# A session with a successor prevented the redial of its incumbent

**Found by** a model tester of the operator's tools, on real processes, in 1 of about 50 upgrades beside paused members.

**How it showed.** `upgrade` stalled after all pauses had ended. Two members of one array each had a full successor, and refused to leave: "the array would keep 11 voters, and needs 12". Each lacked the other in `connected_members`, although its `disconnected_slots` was empty.

**Cause.** A pause ended the session of the two members. A successor advertises its slot's address while the incumbent still listens there. Each member had accepted a session from the other's successor, so `find_link` saw a session at that address and requested no dial. With one successor, its incumbent redials, which hid the bug.

**Fix.** Only a dialed session shows which enclave listens at an address. If a slot has only accepted ones there, and messages to one of its keys have found no session for 2 s, the node dials the address. The delay keeps an ordinary restart or handover free of extra handshakes. No message changes, and one member of the pair with this rule is enough. Two enclaves of 0.1.0 or 0.2.0 can still stall their upgrade to 0.3.0, which has the rule.

**Cost.** While a member sends to an exited enclave whose address another has taken, it dials that address at most every 2 s. The first dial can replace their session, which can drop messages in transit.

**Test.** `a_member_redials_an_incumbent_despite_a_session_with_its_successor`, which failed before. `messages_to_an_exited_enclave_cause_few_dials_of_its_replacement` bounds the cost.

On real processes, two members were paused until `upgrade` had planned both, and then the packets of their open connections were dropped. The upgrade stalled in 4 of 4 runs without the fix, and finished in 3 of 3 with it.
