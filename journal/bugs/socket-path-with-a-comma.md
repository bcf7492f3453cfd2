# A socket path with a comma reached another server

Found by a model tester. `Volume("signer.sock,2")` wrote to the volume at `signer.sock`.

**Cause.** gRPC splits a `unix:` address at commas after it has decoded it, so no escape helps.

**Fix.** The package refuses such a path. It costs nothing, because the path never reached its own server.

**Test.** `test_a_socket_path_with_a_comma_is_refused`.
