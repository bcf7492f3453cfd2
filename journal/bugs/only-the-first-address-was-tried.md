# A second DNS record hid every host

Commands and hosts used the first address of a name. Adding AAAA records put an address first on which no host listened, so all were unreachable, and a restarted host would have moved away from its slots' addresses.

A caller now starts on the next address after a failure or 100 ms of silence, and keeps the first connection on which the host proves its name. Trying them in turn was not enough,
because one silent address outlasts the 1.7 s of `status`. A host listens on the address of its slots, or else on the first that it can bind.

The tests are `second_dns_record` and `silent_closed_and_foreign_addresses_do_not_hide_the_host`.
