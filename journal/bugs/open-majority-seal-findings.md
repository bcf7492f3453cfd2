# Open findings of the majority seal and the domain limit

The findings that are fixed have their own files.

| finder | finding |
|---|---|
| a model, by reading | Between the daemons' upgrade and the rise of `min_release`, neither leases nor domain ids apply. See [failure domains](../failure-domains.md#renamed-domains) and `an_upgraded_array_refuses_a_fourth_voter_before_it_refuses_the_old_release` |
