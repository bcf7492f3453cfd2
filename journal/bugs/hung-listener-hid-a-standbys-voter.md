# A hung enclave's listener made `move --dead` call a host empty

A model tester of the fixes hung every process of one host, let its two slots heal on a second, and ended the second's daemon. `move --dead` said that the second host "holds none". After an approved drain of a third, powering both off lost the array.

The command took a voter for running on its own host if its layout address accepted connections. The kernel accepts them for a hung process too.

Only a host's own report now locates a voter. The cost: `move --dead` of a host with standbys also waits while another host's daemon is down and its members vote.

`a_silent_host_is_not_empty_although_the_old_addresses_of_its_voters_accept_connections` fails without the fix.
