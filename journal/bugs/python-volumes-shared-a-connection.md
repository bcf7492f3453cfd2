# Python volumes shared one connection, also across a fork

Found by a model tester. Four `Volume`s of a process had one connection, and so one thread of the server. A forked worker that opened its own got its parent's: 11 to 15 of 160 failed their first update, and 1 of 592 hung.

**Cause.** gRPC keeps one pool of connections per process.

**Fix.** Each channel has its own pool (`grpc.use_local_subchannel_pool`). Each `Volume` now counts toward the server's 256 connections.

**Test.** `test_each_volume_has_its_own_connection`.
