# Two successors waited for each other

The successor of a moved member replaced a silent incumbent only with the move's margin. With two such moves at margin 2 in one array, and both incumbents dead, each successor needed 12 voters and found 11.
The array stayed at 11 until an operator moved one slot again with `--margin 0`.

The margin was there because a `Join` takes the slot down. A successor that has filled first does not, so it needs none, and a move now uses one for a silent member too.

`the_successors_of_two_dead_incumbents_do_not_wait_for_each_other` is the test.

The first fix made that enclave a successor, to which the incumbent hands over. An incumbent behind a firewall could then neither be copied nor fall silent, and `move_refuses_a_target_that_is_cut_off_in_either_direction` timed out.
The enclave now fills as a standby, and the incumbent leaves without waiting for it.
