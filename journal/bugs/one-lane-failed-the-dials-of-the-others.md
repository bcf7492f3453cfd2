# One lane failed the dials of the other lanes' arrays

**Found by** a model tester that read the code. Hosts start one lane per enclave, so no cluster had it.

**Cause.** The dials of one address wait for the first one's handshake, because only its `Welcome` has the `lane_count`. A lane without a member never read that `Hello`, and one with only another volume's members refused it as `WrongArray`. All waiting dials failed with it, also those of arrays that another lane serves. An empty lane also kept up to 256 unread sockets.

**Fix.** One of several lanes always completes the handshake, and answers each `OPEN` by itself.

**Test.** `a_lane_without_a_member_of_the_clients_volume_completes_the_handshake`.
