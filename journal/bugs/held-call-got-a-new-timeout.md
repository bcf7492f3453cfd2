# A call that a cutover held got a new timeout

A model tester found it by reading. A held call without a deadline of its own got a whole `operation_timeout` again when it was released.

It now gets its deadline when it is held.

Test: `a_call_that_a_pause_has_held_keeps_its_timeout`.
