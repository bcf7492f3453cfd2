# Commands panicked if standard error was full

Seen by a model tester of the commands: `read` exited with 101. `eprintln!` panics when its write fails, so any command could stop at a warning.

The command line's crate now has its own `eprintln!`, which ignores that error. The test is `a_full_standard_error_changes_no_exit_code`.
