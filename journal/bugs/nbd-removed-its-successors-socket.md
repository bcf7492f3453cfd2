# An exiting NBD server removed its successor's socket

A model tester of the connectors started a new server on the same path just after a SIGTERM. It printed "Serving", and every client got `ENOENT`.

The old server closed its listener first, and removed the file at its exit if the inode number was unchanged. In between, the new server replaced the stale file, and ext4 reused the number.

The server now removes the file before it closes the listener. No other server replaces a socket that still listens, so there is no window. Pinning the inode with a descriptor would have left one between the check and the removal. It costs nothing.

`a_stopping_server_has_removed_its_socket_before_a_successor_can_replace_it` fails without the fix, and the tester's script passes its 10 restarts.
