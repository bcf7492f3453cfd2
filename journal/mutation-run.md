# The cost of the mutation run

**The problem.** The whole run had never been made on one commit. A mutation without a named test ran three test binaries to their end: 580 CPU-seconds of scripted tests, and up to 50,000 seeds, which take 600 more. With 165 such mutations that is about 50 core-hours, on one job.

| option | cost per mutation, in CPU-seconds | outcome |
|---|--:|---|
| All scripted tests and the sweep | about 1,200 | The previous runner |
| The same, fastest first, up to the first failure | 24 for the 596 tests under 0.5 s | Used once, to find a test for each mutation |
| One named test | its own time, and 27 for the incremental build | Chosen, with `--jobs` |

A mutation without a test now runs only the sweep. Six need that.

The search for tests also found mutations that nothing caught any longer, although each had been caught when it was written: `leave-on-the-probe`, `provisional-cell-has-its-tag` and `silent-member-counts-as-restarted`. Two more no longer compiled. Checking only that the patterns match, as `scripts/lint` does, sees neither.

A fourth, `migration-ignores-accepted-batches`, changed a flag that nothing read. All four now have a test.

## Build settings

One mutation of the protocol crate, with an incremental build of the scripted tests, on a shared machine:

| `opt-level` | CPU-seconds of the build | 4 short tests |
|---|--:|--:|
| 2, the profile's | 13 to 19 | 0.06 s |
| 1 | 12 to 17 | 0.10 s |
| 0 | 8 to 9 | 0.91 s |

`mold` showed no gain. Level 0 cut the builds of the volume's tests from about 28 s to 9 s, but a test that crashes a migration at every message then takes over 10 minutes. So the runner keeps the profile.

## What counts as a catch

The runner prints the first panic. A timeout, a failed `unwrap`, a panic in the tests' support code or a failure without a panic is `INCONCLUSIVE`, because a slow machine or a broken setup causes those too. It counts only if the mutation's `expected` occurs in the message, which should name one wait or one error.

An `expected` for every mutation would be stricter, but most messages have values that change with the code. The rule reads only text, so a failed setup with an ordinary assertion still counts.

## The whole run

Of 679 mutations, 677 were caught in their last run: 625 by an assertion, 31 by a named wait's timeout, and 21 by another `expected` message. `polled-host-surveys-no-member` and `added-volume-gets-a-retired-build` came later, and have no result.

It is not one commit's result. The first pass ran on `298f2f51`, and 340 results are from there. A second pass, on `daadcaae` plus a few commits, was stopped after 313. The others are reruns after a repair. Most builds had `opt-level` 0, and only the changed tests also ran without their mutation. Where only `expected` was added, the verdict was computed from the saved panic.

These survived, and are now caught:

| Mutation | Why it survived | Repair |
|---|---|---|
| `backlog-outlives-its-segment` | The reply hold wipes the queue 3 s after the next write | The test counts fragments after the seal, before any write |
| `enclave-of-unknown-array-is-killed`, `saved-layout-ends-voters` | A shared enclave has no such entry, or outlives its member | Dedicated enclaves |
| `voter-of-another-volume-leaves`, `unnamed-voter-leaves` | The same, and `withhold_unconfirmed_leaves` is a second guard | Dedicated enclaves, and both guards are mutated |
| `recover-gives-up-running-members`, `catch-up-drops-header` | Only one of two calls was mutated | Both are, and the header's fallback has its own mutation |
| `gather-takes-retained-shards-before-a-majority`, `decode-without-its-quorum` | A later fix added a second guard | Both guards are mutated, so no test shows the first alone |
| `queued-erasure-outlasts-export` | The record of failed targets refuses the call too | The test names the error |
| `proposer-yields-to-itself` | Another voter ended the segment in time | The others' probes are dropped |
| `promised-candidate-delays-catch-up`, `candidate-precedes-the-cache-joiner` | The array healed later | Assertions on the step itself |
| `duplicates-stored`, `committed-forced-write-hides-later-entries` | Their seeds no longer reach the rule | Scripted schedules |
| `snapshot-has-an-uncommitted-value` | The test's second write was never sent | A confirmation after each write |
| `wait-for-an-owner-refuses-calls` | The scripted signer's clock stood still | The test advances it |
| `restored-votes-pass-as-current` | The stamp in memory is a second guard | A test without it, as after a reboot |
| `close-drops-only-copy` | In 1 of 2 runs, the test saw the count just before the close ended | The close must still be open 2 s later |
| `successor-misses-copy-target` | The answer to `Attach` has the record too | The test drops that answer |

No survivor showed a bug in the product. `candidate-swaps-with-a-pending-sector` is deleted, because it produced the same source text as `candidate-ready-with-pending-repair`.

Most safety rules that only a timeout had caught now have an assertion. Two remain: under `majority-seal-removes-answering-member` the seal stalls before any `Accept`, and under `enclave-gets-no-domain` the enclave does not vote either, and only the warning is missing.
