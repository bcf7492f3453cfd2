# A move replaced paused voters without a margin

Found by a model's independent check, on real processes, after members had already learned to ask before they leave.

1. The three members on one of five hosts are paused. Their daemon answers.
2. `move` takes one second of silence for "down, so moving it costs nothing", and starts all three successors.
3. Each successor's `Join` removes a silent member. A `Join` knew no margin, so the leave protocol was never asked.
4. The members resume and wipe themselves. One other member dies during the refill, and the array is lost.

The same path removed a voter whose leave was being refused, as soon as it missed one probe. My wrong assumption was that a leave is the only planned way out.

A successor's `Join` now carries the margin, and the promises must show it. Only a slot that has no process, or whose enclave says that it does not vote, moves for free;
so does `--dead`, which is the operator's word. `a_successor_does_not_replace_a_voter_whose_leave_is_refused` and `paused_voters_move_only_with_a_margin_that_covers_them_all` are the tests.
