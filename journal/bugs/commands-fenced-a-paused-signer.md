# `read` and `migrate` fenced a paused signer without `--force`

Argued by a model tester of the commands' fixes: their check ignored that the signer's sessions had timed out. Such a member now counts as one that does not answer.
`down_refuses_under_a_paused_signer_whose_sessions_have_timed_out` asserted that this `read` succeeds. It now asserts the refusal, and passes `--force`.

A signer that was cut off behind relays was still fenced. Each relay gave up on it after 3 s and closed its streams, which a member takes for the signer's exit.
A relay now closes streams only if its client closed the connection. Otherwise it leaves them open for up to 60 s, until each member's own timeout, as without a relay. The test is `a_stream_stays_open_after_the_relay_has_dropped_its_client`.
Cost: a signer whose machine dies counts as connected for as long as without relays, and commands then need `--force`.

## A relay's exit

A relay that exited also closed its streams. So once the daemons of 4 deciding members had restarted, a paused signer looked killed. A test on real processes showed that.

A relay now sets `SO_LINGER` to 0 on each stream, so the kernel resets it however the daemon ends, and it closes a stream in order only while it runs. A killed signer's direct connection can end in a reset too, so the signer tells each member that its session uses a relay, in protocol version 5.
A member counts a reset of such a session as a timeout. That needs this release in the signer, the daemon and the enclave.

Cost: if a signer dies together with its relays, commands need `--force` once. The test is `read_spares_a_paused_signer_whose_relays_have_restarted_but_not_one_that_was_killed`.

## Members that joined during the pause

Four members without a timeout ruled the signer out, although a joiner has never had its session. A member that joined after each timed-out one now counts as one that does not answer, unless it has the signer's detach notice. `down_refuses_under_a_paused_signer_whose_sessions_have_timed_out` replaces four members. Without a proxy, a paused signer now [keeps its sessions](standby-fenced-a-paused-signer.md).

## What stays open

A network that closes a paused signer's connections gives every member and relay the same input as that signer's death. No rule can tell the two apart, and a member that joined during the pause has seen neither.
Only refusing in both cases is safe, as `down` does. That would need `--force` after every crash, also to continue a `migrate`, and release 0.2.0 documents the opposite. Fencing such a signer loses no write.
The detach notice of protocol version 7 does not help, because neither a killed signer nor a cut-off one sends it. Requiring it would also need `--force` after an interrupted command, and after a `move` or `upgrade` without a signer. Scripts would then always pass `--force`, which fences connected signers too.
`read_does_not_fence_a_signer_that_has_not_closed_the_volume`, whose members see the same closes, is expected to fail.
