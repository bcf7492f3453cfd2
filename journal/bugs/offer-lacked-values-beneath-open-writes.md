# The offer lacked the values beneath open writes

**Found by** a review of a model tester's find about a new line.

**How it showed.** A signer had an open direct write when its home failed, and a successor attached the home after the majority seal. The seal dropped that write. The fenced signer offered only the new value, so the version proof refused it, and the acknowledged value stayed lost.

**Cause.** An open write holds the value that it replaced, and the fencing dropped the open writes. A line had the same gap for the first of two open writes, if the seal kept only that one.

**Fix.** The fencing moves those values to the kept array, and the offer includes them. The version proof takes at most one value per sector, so the others are harmless.

**Cost.** At most one value per open write, for as long as its array is kept.

**Test.** `the_offer_has_every_value_beneath_open_writes`, with 0, 1 and 2 of two writes kept, in a home and in the cache array.
