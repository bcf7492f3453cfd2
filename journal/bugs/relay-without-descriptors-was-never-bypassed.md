# A relay that could open no stream was never bypassed

Found by a model tester of the network path. Two host daemons were at their descriptor limit. About 2,200 calls failed in 30 s, although their members accepted direct connections.

## Cause

The client judged a relay only by its markers, which such a relay still answers.

## Fix

After two streams to a slot have closed without a session, one dial uses a socket. If that gets a session, the relay gets one more attempt, because the member may only have been down.

Cost: after that, the session stays direct until it ends or the relay fails and returns.

## Test

`a_session_bypasses_a_relay_that_answers_but_opens_no_stream_to_its_member`.
