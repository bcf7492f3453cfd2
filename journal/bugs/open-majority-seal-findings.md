# Open findings of the majority seal and the domain limit

The findings that are fixed have their own files.

| finder | finding |
|---|---|
| a model, by reading | While an enclave of 0.3.0 votes or asks to join, neither leases nor domain ids apply. See [failure domains](../failure-domains.md#the-upgrade-window) and `an_array_with_a_voter_of_the_old_release_refuses_a_fourth_voter` |
