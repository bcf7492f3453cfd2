# The rollback test took heap bytes for a shard

**Found by** the test suite on a loaded machine. With four runs at a time on two CPUs, `rollback_leaves_no_shard_in_any_member` failed 8 of 89 runs. The product was right.

**Cause.** The test finds an orphan's cells by a zero tag, the version 2 and few zero bytes, and requires their exact count. A heap chunk that ends with the numbers 0 and 2, before one with a status in JSON or with encrypted frames, matched too.

**Fix.** A shard must also have the variety of random bytes, and no five zero bytes in a row, which the size field of every small chunk has. The count stays exact. The members are now paused for this search, as for the others, so that no mapping disappears during it.
