# `wait_erased` skipped the copy of an earlier attempt

A model tester suspected this from reading, and a schedule reproduced it. A repeated `migrate_to` covered the target only from its own first batch, so until then `wait_erased` succeeded while the target kept the deleted key.

It now waits from the start, unless the probe shows that the target was never fully reserved. Cost: in a first attempt, it waits for that probe.
The test is `wait_erased_covers_an_earlier_attempts_copy_from_the_start`.
