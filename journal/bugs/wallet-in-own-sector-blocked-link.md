# A wallet in its partition's own sector blocked every later `link`

Found by a model tester of the clients, by reading. `create` accepted wallet 0 in partition 0, after which no partition could be added.

## Cause

`link` required that sector to be free, but did not occupy it.

## Fix

`link` no longer needs that sector of a volume that has a channel.

## Test

`no_wallet_in_a_partitions_own_sector_prevents_a_later_link`.
