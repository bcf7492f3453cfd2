# Writes that were acknowledged just after their home's loss could not be read

A model tester of freshness killed four members of a home. For 2 s, 83 to 146 writes were still acknowledged. The signer and its successor read each as `Lost`.

## Cause

A write needs only the cache array, but a read was refused if its home was unavailable, even for a sector with a line.

## Fix

A read of a sector that has a line neither checks its home nor waits for it to attach. That is safe, because a line is its sector's value, and a fenced predecessor cannot release it.
Confirming the home for each write was rejected: it would wake a whole home per write, which the cache array exists to avoid.

Test: `a_write_that_the_cache_array_acknowledged_is_readable_although_its_home_is_lost`.
