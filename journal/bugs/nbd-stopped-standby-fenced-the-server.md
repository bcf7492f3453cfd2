# A stopped NBD server continued its attach, and fenced the running one

**Found by** a model tester of the connectors. A second `nbd --force` waited for a paused home and got SIGTERM. When the home resumed, it attached and exited, so no server was left.

**Cause.** The signal handlers were installed before the attach, and polled only after it.

**Fix.** A signal ends the attach. One that arrives after the attach has reached the deciding array cannot undo the fence.

**Test.** `a_server_that_is_stopped_during_its_attach_gives_it_up`.
