# A socket path through a symbolic link reached another server

Found by a model tester. A Python `Volume` on `link/../signer.sock` wrote to another volume than `serve` on the same path. A path that began with `//` failed every call.

**Cause.** `os.path.abspath` removes `..` as text, and gRPC reads `unix://` as the start of a host name.

**Fix.** The package only prefixes the working directory, and leaves the rest to the kernel.

**Left.** A relative path becomes absolute, so in a very deep directory it exceeds a socket's 107 bytes, and its calls fail as unavailable.

**Test.** `test_a_socket_path_means_what_it_means_to_the_kernel`.
