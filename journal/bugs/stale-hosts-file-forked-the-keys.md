# `rotate-key` with a stale `hosts.toml` forked the keys

Found by a model tester of the runbooks. A directory that listed 3 of 5 hosts rotated on 2, and another directory on the other 3. Both succeeded, and no key controlled every host afterwards.

## Cause

Both quorums, the majority and every host after a contest, were counted in the directory's own `hosts.toml`. Two lists need have no host in common.

## Fix

While the hosts have a volume, its layout counts too. A rotation needs claims from hosts with most of array 0's slots, as a new layout does. A contested one needs every host with a slot or a standby, and only those hosts are asked to commit.

Cost: a rotation waits while most of array 0's hosts are down. After a contest, a dead host must leave the layout, by `move --dead`, and not only `hosts.toml`.

Hosts without a volume have no layout, and forked for another release. A rotation now needs the same quorum in the `hosts.toml` of each host that answers (`a_stale_hosts_file_cannot_fork_the_keys_of_hosts_without_a_volume`).

The tests are `a_majority_of_a_stale_hosts_file_cannot_fork_the_keys` and `a_contested_rotation_needs_the_hosts_that_a_stale_hosts_file_lacks`.
