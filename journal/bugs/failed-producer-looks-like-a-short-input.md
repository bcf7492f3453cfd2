# `write` stores the short input of a producer that failed midway

Found by a model tester. **Open.** In `producer | ramvault write 7`, a producer that prints a part and then fails replaces the sector with that part. An [empty input](../../docs/reference.md) is already refused.

**Why no fix exists.** A pipe carries bytes and their end. `printf new` and `(printf new; exit 1)` give `write` the same bytes and the same end, and the README documents that the first is stored. Only the producer's parent can learn its exit status.

| option | why not |
|---|---|
| Refuse a short input from a pipe | It refuses `echo hello \| ramvault write 7`, which is the command's main use |
| Require a final newline | Keys are binary, and a producer can fail after a line |
| Take the expected length as an option | The default stays as it is, and `producer > FILE && ramvault write 7 < FILE` already does it |

**Test.** `write_stores_nothing_from_a_producer_that_fails_midway`, which is expected to fail.

Newer kernels give any holder of a pidfd the exit status. That does not help: the producer can exit and be reaped before `write` has started, and nothing then links the pipe to it.
