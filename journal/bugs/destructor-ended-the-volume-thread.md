# A caller's destructor ended the volume's thread

A model tester dropped the future of an `update_many` whose value calls `tokio::spawn` in its destructor. The volume's thread panicked, and every later call failed.

**Cause.** Only the function ran under `catch_unwind`. The drop of a cancelled call's result did not, nor that of a refused call's function.

**Fix.** Both drops contain their panic.

**Cost.** The payload of such a panic leaks, because its own destructor could panic too.

**Test.** `a_destructor_that_panics_on_the_volume_thread_ends_only_its_update`.
