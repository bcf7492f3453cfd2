# Commands panicked if standard output was full

**Found by** a model tester of runbooks, on real processes.

**How it showed.** `restart-host --drain` exited with 101 and left the host drained, although a failed drain is documented to end by itself.

**Cause.** `println!` panics when its write fails. The [earlier fix](full-standard-error-made-commands-panic.md) covered only `eprintln!`.

**Fix.** A message about finished work goes to standard error instead, and the exit code tells the truth about the work. A report that exists only as output fails the command with 1. Clippy refuses the standard macros in that crate.

**Test.** `a_full_standard_output_fails_only_a_command_whose_result_is_its_output`.
