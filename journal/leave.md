# A member leaves by a seal

Every loss by an operator's accident had one shape: a command checked the margin, and a host killed the member later. The members already have a consensus,
so the decision moved there.

| option | result |
|---|---|
| A `leaving` mark in the record, then a kill | Signers and members of protocol version 1 cannot decode such a record, and a mark needs a way to be withdrawn. |
| A `Leave` message to any proposer | A delayed copy needs an expiry on every member, and one proposer must order several requests. |
| The member proposes a record that vacates its own slot | Chosen. No new message or record field. One record follows a segment, so leaves are serialized by Paxos itself, and an unlisted member already wipes itself. |

The margin is counted on the promises of that ballot. Counting it on the probe alone lets a member that dies between the two phases go unnoticed;
`a_member_that_dies_after_the_probe_counts_as_down` shows it. The probe still counts first, so that a refused request never seals the array and costs the signer nothing.

A host that drains three members of one array names the other two in each request. Without that, two hosts on a cluster of five could each give up some members,
and wait for the rest forever.

A member that does not vote leaves without a seal. That check is inside the member, because a host's status could be one message out of date.
