# The cost of the mutation run

**The problem.** The whole run had never been made on one commit. A mutation without a named test ran three test binaries to their end: 580 CPU-seconds of scripted tests, and up to 50,000 seeds, which take 600 more. With 165 such mutations that is about 50 core-hours, on one job.

| option | cost per mutation, in CPU-seconds | outcome |
|---|--:|---|
| All scripted tests and the sweep | about 1,200 | The previous runner |
| The same, fastest first, up to the first failure | 24 for the 596 tests under 0.5 s | Used once, to find a test for each mutation |
| One named test | its own time, and 27 for the incremental build | Chosen, with `--jobs` |

A mutation without a test now runs only the sweep. Five need that, at seeds 0, 9, 15, 289 and 15,381.

The search for tests also found mutations that nothing caught any longer, although each had been caught when it was written: `leave-on-the-probe`, `provisional-cell-has-its-tag` and `silent-member-counts-as-restarted`. Two more no longer compiled. Checking only that the patterns match, as `scripts/lint` does, sees neither.
