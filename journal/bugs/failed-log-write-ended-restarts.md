# One failed log write ended all restarts

Found by filling the log's disk, and by closing the pipe behind `--log-to-stderr`. The host kept answering `status`, and never restarted an enclave again.

The thread that reaped an enclave logged the exit before it started the successor. A failed write panicked that thread, and nothing else would have started the slot.
A pipe that nobody read blocked it in the same place. The enclave had the same weakness: with its host paused, a full log pipe blocked its only thread.

Now the host's lines go through a bounded queue to a thread of their own, and both programs drop what they cannot write. The file is opened for each line,
so a deletion or an outside rotation needs no signal. That replaced `file-rotate`, which panics if it cannot create its directory. Every long-running thread runs again after a panic.

The tests are `a_full_disk_does_not_end_restarts_or_prevent_an_adoption`, `a_closed_or_stalled_stderr_does_not_end_restarts` and `a_full_log_pipe_does_not_block_an_enclave`.
