# `write` with an unreadable standard input zeroed the sector

**Found by** a model tester of the commands. `ramvault write 7 0>file` and `ramvault write 7 <&-` wrote zeros and exited with 0. `read` with a read-only or closed standard output exited with 0 too.

**Cause.** Rust's standard library turns `EBADF` into an empty input or a successful write, and opens `/dev/null` on a closed descriptor before `main`.

**Fix.** A constructor in `.init_array` records both descriptors' flags before that. `write` and `read` refuse before they attach, so they fence nobody.

**Limits.** An empty input still writes zeros, as documented. These cannot be told apart from one:

- a pipe whose writer failed before its first byte;
- `/dev/null` that a parent process supplied, as a script's shell does for a background command, or put on a closed descriptor.

A writer that fails midway likewise gives a short input. Other commands, such as `status`, still ignore a closed or read-only output, so a script can use their exit code alone.

**Tests.** `write_refuses_an_unreadable_input_and_accepts_an_empty_one`, `read_refuses_an_unwritable_output_before_it_fences_a_signer`.

## The second fix

A model tester ran `false | ramvault write 7`, which zeroed the sector and exited with 0. So did a descriptor with Linux's access mode 3. The first fix had listed the ways in which an input can be unreadable, and the fault was that an empty input meant "write zeros".

`write` now refuses an empty input. That one rule covers every case above, so the check of the input's flags is deleted. A producer that fails midway still gives a short input, because a pipe carries no exit status; the reference says so.

**Test.** `write_refuses_an_empty_or_unreadable_input` replaces the first test above.
