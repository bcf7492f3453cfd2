# `status` did not name a host that held slots

Found by removing a host from the operator's `hosts.toml` before moving its slots. Its members showed as unreachable, with no cause.

The list of hosts came from `hosts.toml` alone, and the members from the layout. `status` now adds each host that only the layout names, with an error that says so, and asks the peers about its members.
`status_omits_unlisted_host` covers it.
