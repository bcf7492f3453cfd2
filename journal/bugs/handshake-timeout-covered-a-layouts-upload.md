# The timeout for authentication also covered a layout's upload

Found by a model tester of the network path. Over an uplink of 1 Mbit/s, `assign-standbys` failed for 8 homes on 5 hosts.

## Cause

The host extended its 5 s only after it had read the whole envelope. The command's 10 s for a vote ignored the layout's size too.

## Fix

The host extends the timeout once the caller has proved the control key. A vote also gets the time for its layouts at 100 KB/s, up to 120 s in all.

Cost: a host that goes silent during the vote on a large layout delays the command by that time.

## Test

`an_operators_envelope_may_outlast_the_handshake_timeout`.
