# Open findings of the majority seal and the domain limit

The findings that are fixed have their own files.

| finder | finding |
|---|---|
| a model, by reading | While an enclave of 0.3.0 voted or asked to join, neither leases nor domain ids applied. [Fixed](../failure-domains.md#the-upgrade-window), except for 0.3.0's own issue on a retired host that still runs its daemon (`a_retired_daemon_of_the_old_release_adds_no_fourth_voter_beside_an_old_voter`) |
