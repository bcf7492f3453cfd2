# The NBD server took 16 s to exit

A model tester of the connectors sent SIGTERM during long trims, and stalled a home 9 s later. The documented limit is 10 s.

The trims continued through the whole 10 s drain, and got no reply. `Volume::close` then waited for their open operations.

A stopping server now starts no sector operation after 3 s, so each request has its reply in time. The drain and the close share one deadline of 9 s.
The cost: a request that needs more than 3 s after the signal gets `ESHUTDOWN`, where it had 10 s.

`a_stopping_server_ends_a_long_request_with_eshutdown` fails without the fix, and the tester's script passes.
