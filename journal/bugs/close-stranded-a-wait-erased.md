# `close` during an online migration hung on an open `wait_erased`

**Found by** a model tester of the library, on real processes without a fault. Both calls waited until the deadline of `wait_erased`, which then blamed the cache array.

**Cause.** A closing volume refuses every input of a migration, including the one that ends its export. Nothing woke an operation that waited for the target's erasure.

**Fix.** `close` ends the export itself. If the copy has begun, `wait_erased` fails at once as `Overloaded`, as after any failed migration, because the target may have the old value.

**Test.** `close_ends_a_wait_erased_that_waits_for_the_target`.
