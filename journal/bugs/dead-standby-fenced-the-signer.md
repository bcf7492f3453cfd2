# A dead standby's request fenced the signer an hour later

Found by reading the code.

1. A standby reaches one member that is cut off from the others, and asks it to attach.
2. The attach times out, and the standby exits. The member keeps the request.
3. An hour later the partition heals. The member proposes the dead standby as the owner, which fences the live signer.

The first idea was a lifetime from the request's arrival, as a `Join` has. It misses a member that is paused with the request in its socket:
that request arrives fresh. So a member now gives the signer its own clock as a challenge, and a request is void 3 s after the challenge that it carries.
A signer also asks only once a read quorum answers it. A signer of protocol version 1 has no challenge, so its request expires 3 s after its arrival.

`an_attach_of_an_exited_signer_does_not_fence_the_owner`, `a_request_that_an_isolated_member_has_kept_expires` and `a_request_that_arrives_an_hour_late_has_expired` are the schedules.
