# Two unread streams blocked every call of their connection

Found by a model tester. A generated client pipelined calls on two `Execute` streams, and made a unary read before it took their replies. The read never reached the server.

**Cause.** The server stops reading a stream whose replies wait. The connection's receive window equaled one stream's, so the unread requests used it up.

**Fix.** The connection's window exceeds those of all streams that the server admits. Each stream still buffers at most 1 MiB, so all take at most 64 MiB.

**Test.** `streams_whose_replies_are_unread_block_no_other_call_of_their_connection`.
