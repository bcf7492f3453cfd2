# `read` and `migrate` fenced a paused signer without `--force`

Argued by a model tester of the commands' fixes: their check ignored that the signer's sessions had timed out. Such a member now counts as one that does not answer.
`down_refuses_under_a_paused_signer_whose_sessions_have_timed_out` asserted that this `read` succeeds. It now asserts the refusal, and passes `--force`.

Open: a signer whose relay has dropped it looks like one that was killed, and is still fenced. That loses nothing. The rule of `down` would need `--force` after every crash, also to continue a `migrate`.
`read_does_not_fence_a_signer_that_has_not_closed_the_volume` is expected to fail.
