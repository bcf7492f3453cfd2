# 56 KB of trims grew the NBD server by 1 GiB

A model tester of the connectors sent 2,000 trims of 8 MiB on one connection.

A trim has no payload, so it took only 4 KiB of the connection's budget, although it allocates up to 2,048 sector operations.
It now takes its length, up to the 8 MiB that it can have open. Four such trims already fill the volume's 8,192 open operations, so the limit withholds no work from the volume.

`long_trims_use_up_the_budget_of_their_connection` fails without the fix. Under the tester's script the whole process, with its library, now grows by 73 MiB.
