# The end of a long NBD request overwrote a later, acknowledged write

A model tester of the connectors ended a `qemu-io` that was discarding 1 GiB. A second `qemu-io` wrote, flushed and verified 64 KiB, and seconds later those bytes were zeros. It took no fault.

## Cause

The write order was per sector, and a request starts 2,048 sectors at a time. Each sector took its position when it started, so the rest of a long request came after every write that had arrived meanwhile.
A hang-up was noticed only after a failed attempt, so the dead client's trim ran to its end.

## Fix

A request takes one position for its whole byte range when it is read, and waits for the earlier requests that overlap it. Every attempt, also the first, checks for a hang-up.

Checking for the hang-up alone would have passed the tester's scripts. It was rejected on paper: a client that disconnects in order, or stays connected, would still have lost its later write.

`the_end_of_a_long_trim_does_not_erase_a_later_write` and `the_long_trim_of_a_client_that_hung_up_stops_and_erases_no_later_write` fail without the fix. The tester's scripts pass.

## Cost

A write waits for the whole of an earlier request that overlaps it, not only for the shared sectors. All connections share one lock, which a request takes twice. Neither was timed.
