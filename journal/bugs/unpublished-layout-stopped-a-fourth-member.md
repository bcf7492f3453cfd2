# The rerun of an upgrade from 0.1.0 stopped a fourth member

**Found by** a model tester of planned work.

**How it showed.** `upgrade` was interrupted after it had saved a generation and before any host had it. With 3 members down later, the next `upgrade` or `move --dead` published it, a host of 0.1.0 ended a member, and the array was lost.

**Cause.** The status was checked when the generation was planned, and not when it was sent.

**Fix.** A command saves a generation after it has published it. Earlier commands and accepted proposals can still leave one behind, so `check_legacy_hosts` takes a new status before a layout goes to any host, also as the base of a vote,
and requires the margin for every member that a host of 0.1.0 would end.

**Cost.** Two more status rounds per generation while a host of 0.1.0 answers. If newer hosts have accepted such a generation, every change of the layout waits until the array has its margin.

**Test.** `an_unpublished_layout_reaches_no_legacy_host_while_its_array_lacks_the_margin` and `a_generation_that_no_host_has_taken_is_not_saved`, with mock hosts.

The tester's script interrupts the command when it saves the layout, which is now harmless. So a copy ran the interrupted command with the previous release, on real hosts of 0.1.0 and with the same verdict. Both reruns refused, and every sector survived.
