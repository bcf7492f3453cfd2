# The NBD outage tests raced with their server

**Found by** the test suite, at five runnable threads per CPU. The product was right.

**Cause.** `a_server_stops_during_an_outage` requires the server to stay while its write is open. The log of the failed run says `unavailable`, not `outcome unknown`: the write was never sent, so the server had nothing to keep. A pause of 4 s before the client showed a second race: an idle server closes itself within 2 s of an outage.

**Fix.** The test sets its scene again, at most ten times, until the log says that the write was sent. Its assertions are unchanged and run once. Four tests that pause members before a client connects give the server a longer `--fence-seconds`. That of `nbd_short_outage` is half of its outage, so held requests must still keep the server open.
