# A closed volume stalled the next attach of its process

Found with `benchmarks/compare-commit`, whose worst second had a p99 of 20 to 23 ms. A [probe](../tail-on-one-machine.md) showed one stall of 35 to 69 ms at the first calls, and only after the same process had filled and closed the volume.

**Cause.** Each body has two small heap blocks. glibc merges an arena's freed ones at its next large allocation, so the next volume's threads and its callers paid for 6 million. The pool's thread was also still returning the bodies' pages.

**Fix.** The close of a process's last volume returns those pages and calls `malloc_trim`. With the trim alone, the first second's p99 was 5.5 and 5.4 ms instead of 11 and 27.

**Cost.** The trim adds 0.4 to 0.6 s to the close of 3 million sectors, and locks each arena of the program in turn. So it does not run while another volume is attached, and that case is unchanged.

**Test.** None, because only a timing shows it.
