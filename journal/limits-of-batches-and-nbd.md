# Three limits that stay

## A fourth loss can lose part of a batch

A batch writes sectors of two homes, and both are written back. No signer runs, and one home loses four members. Nine shards of a code that needs ten remain, so no protocol can compute that body. The other sector is intact.

"All or none" could then be restored only by undoing the intact sector, which serves an old value, or by refusing it, which destroys data and must spread to every later batch that read it. So the lost sector refuses as `Corrupt`. No reader ever sees its value from before the batch. More parity only moves the number of losses.

## An update's function can see a value that never commits

Updates of one sector pipeline, so a function can see its predecessor's open write. If that write never commits, neither does the update, and the call returns no result.

This one could be removed, by waiting for the predecessor's commit. A hot sector would then take one update per round trip, and no program would become correct. A function that acts on what it sees is wrong either way: a successor can attach between any check and the function, and change the sector, so the input is outdated and the update's own write never commits. Only the commit, which follows the function, proves the input. `update_many` therefore releases the function's result only after it.

## A cache above `ramvault nbd` can return old data

Take two runs that are equal on the client's machine. In the second, the host withholds every message to it, and another signer attaches and writes. A read that the page cache answers sends nothing, so it returns the same bytes in both runs, and they are old in the second.

Only two things could exclude that run. The successor could wait for the old server's consent, and then a dead server blocks the volume for ever. Or it could wait for a lease to expire, which needs clocks that the host does not control, and a way to invalidate the client's cache, which NBD lacks. So the server bounds the time by its own clock with `--fence-seconds`, and a client that needs freshness uses `O_DIRECT`, or syncs a write before it releases a result.
