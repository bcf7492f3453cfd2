# An idle NBD server exited with the only copy

A model tester rebooted four machines beside an idle `ramvault nbd`. It exited 2 s later, and after `recover` 2,048 of 2,048 sectors were lost.

**Cause.** The server takes a silent cache array for a hidden successor, and ended the process to stop its clients. Every loss of four machines silences that array.

**Fix.** It closes its socket and connections at the same time as before, and then closes the volume, which waits for [the only copy](../only-copy.md).

**Cost.** A supervisor must watch the socket instead of the process.

**Test.** `an_idle_nbd_server_closes_its_socket_but_keeps_its_sectors_while_the_cache_array_is_silent`. `a_server_stops_during_an_outage` required an exit while a write was open on silent members. A majority seal can commit that write without its body, so the test now requires the exit once they answer.
