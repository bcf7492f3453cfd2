# One member of release 0.1.0 let `attach_if_unused` fence a connected signer

A model tester found it by reading. Such a member does not report its owner's session, so the attach ignored the reports of all other members too.

It now refuses if any member reports the session. With only members of 0.1.0, nothing tells a connected signer from a dead one, and the commands' check through the hosts is the only one.

Test: `an_attach_that_may_not_fence_spares_a_signer_beside_a_member_of_version_1`.
