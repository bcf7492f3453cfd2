# A forked child kept a dead signer's sessions

Found by a model tester, in the fix for [a paused signer](standby-fenced-a-paused-signer.md). No release has it. A signer forked without `exec`, and then exited or was killed. No standby took over until the child had ended. Before that fix, it took 6 s.

**Cause.** The child had the sockets, so the kernel kept acknowledging, as for a paused process.

**Fix.** The transport lists a client's descriptors in a table of atomic bits, and a `pthread_atfork` handler closes them in the child. A `shutdown` at the close would not cover a kill.

**Limit.** A raw `clone` runs no handler, so such a child must close the descriptors itself.

**Test.** `a_forked_child_keeps_no_session_of_its_parent`.
