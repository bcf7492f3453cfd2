# Unread small calls closed their connection

Found by a model tester. With about 280,000 small calls that the server had not read, because their client read no reply, the server closed the connection with `too_many_data_frames`. With the Python gRPC library, one `Execute` stream did not reproduce it, and eight did.

**Cause.** The HTTP/2 library charges up to 256 bytes for each small unread frame, against half of the connection's window, and `tonic` has no setting for that budget.

**Fix.** The connection has the largest window, and a stream has 512 KiB instead of 1 MiB. The budget then covers 64 streams that are full of the smallest call, which an assertion checks at compile time. The effect of the smaller window on the peak rate was not measured.

**Test.** `unread_small_calls_do_not_close_their_connection`.
