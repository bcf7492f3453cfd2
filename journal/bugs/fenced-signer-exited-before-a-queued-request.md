# A fenced example signer exited before it read a queued request

After a pause, the thread that waits for the fencing could end the process before the main thread had read its input.
The caller got no answer instead of `retry`. `an_unknown_outcome_or_a_fenced_signer_releases_no_message` failed once in that way.

The thread now waits 1 s before it exits. A fenced volume refuses every call meanwhile.
