# A drain said "safe" while the host's voters ran

Found by a model's independent check. A daemon that restarts from a moved directory does not find its predecessor's enclaves. It counted none, asked no member to leave,
and reported the drain as done. With another host drained too, the reboot took six members.

`move` had the same blind spot: it took the crash loop on the occupied ports for empty slots. It now asks whether the slot's peers have a session with it.

A drain now also needs every slot's port to be free. `a_host_is_not_drained_while_a_process_that_it_does_not_know_has_a_slot_port` is the test.
