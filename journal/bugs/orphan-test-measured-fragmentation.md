# The test of 1,000 signer crashes measured heap fragmentation

**Found by** CI.

**How it showed.** `memory_stays_flat_over_1000_signer_crashes` failed with a growth of 1,118,208 bytes against its bound of 1,048,576. It had passed the runs before.

**Cause.** The test took its baseline after 6 crashes, before the heap had settled. An instrumented enclave reported `mallinfo2` after each trim, for 4 members in each of 3 runs:

| crashes | smallest resident size of each run, kB | allocated, kB | free chunks |
|--:|---|---|---|
| 6 | 10,023, 10,170, 9,994 | 736 to 873 | 88 to 128 |
| 24 | 10,232, 10,183, 10,342 | 826 to 899 | 93 to 120 |
| 224 | 10,994, 10,854, 11,059 | 995 to 1,074 | 193 to 252 |
| 424 | 10,842, 10,826, 11,084 | 903 to 1,102 | 166 to 280 |
| 624 | 10,977, 10,928, 11,014 | 948 to 1,090 | 178 to 252 |
| 824 | 11,063, 10,957, 11,198 | 987 to 1,136 | 171 to 286 |

Nothing leaks. About 120 more small allocations come to lie between free chunks, and the trim cannot return the pages around them. That step is 0.7 to 1.1 MB, so it alone decided the test.

The first guess was the enclave's code, which the resident size includes. It did not change by one page.

**Fix.** The test was wrong. It now allows 2 MiB for 240 crashes, and applies the old bound to 1,000 more. A second reader accepted that. It takes a quarter longer. `signer_crashes_leave_memory_flat` still bounds crashes 7 to 24.
