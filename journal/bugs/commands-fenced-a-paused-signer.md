# `read` and `migrate` fenced a paused signer without `--force`

Argued by a model tester of the commands' fixes: their check ignored that the signer's sessions had timed out. Such a member now counts as one that does not answer.
`down_refuses_under_a_paused_signer_whose_sessions_have_timed_out` asserted that this `read` succeeds. It now asserts the refusal, and passes `--force`.

A signer that was cut off behind relays was still fenced. Each relay gave up on it after 3 s and closed its streams, which a member takes for the signer's exit.
A relay now closes streams only if its client closed the connection. Otherwise it leaves them open for up to 60 s, until each member's own timeout, as without a relay. The test is `a_stream_stays_open_after_the_relay_has_dropped_its_client`.
Cost: a signer whose machine dies counts as connected for as long as without relays, and commands then need `--force`.

Open: a relay that exits closes its streams, so a signer that cannot reconnect after the restart of nearly every daemon looks killed. Fencing it loses nothing. The rule of `down` would cover that, but would need `--force` after every crash, also to continue a `migrate`, and release 0.2.0 documents the opposite.
`read_does_not_fence_a_signer_that_has_not_closed_the_volume`, whose members see the same closes, is expected to fail.
