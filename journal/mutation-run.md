# The cost of the mutation run

**The problem.** The whole run had never been made on one commit. A mutation without a named test ran three test binaries to their end: 580 CPU-seconds of scripted tests, and up to 50,000 seeds, which take 600 more. With 165 such mutations that is about 50 core-hours, on one job.

| option | cost per mutation, in CPU-seconds | outcome |
|---|--:|---|
| All scripted tests and the sweep | about 1,200 | The previous runner |
| The same, fastest first, up to the first failure | 24 for the 596 tests under 0.5 s | Used once, to find a test for each mutation |
| One named test | its own time, and 27 for the incremental build | Chosen, with `--jobs` |

A mutation without a test now runs only the sweep. Five need that, at seeds 0, 9, 15, 289 and 15,381.

The search for tests also found mutations that nothing caught any longer, although each had been caught when it was written: `leave-on-the-probe`, `provisional-cell-has-its-tag` and `silent-member-counts-as-restarted`. Two more no longer compiled. Checking only that the patterns match, as `scripts/lint` does, sees neither.

A fourth, `migration-ignores-accepted-batches`, changed a flag that nothing read. All four now have a test.

## The whole run

It ran in three parts, on `c032c636`, `bd3485b8` and `c4c0845e`, on a saturated machine. A process test that failed by a timeout would count as a catch, and the failures were not read one by one. Of the first 482 results, 470 were caught and 11 survived. One, `scrub-waits-for-commit`, named a test that had been replaced, and has not run since. The last 10, all of the transport, were still running when this was written.

`refused-standby-counts-as-working` survived its process test, and now names the hosts' sweep, which catches it. `gather-takes-retained-shards-before-a-majority`, `proposer-yields-to-itself` and `promised-candidate-delays-catch-up` were not examined. The other seven were read, and none of their tests is repaired yet:

| Mutation | Why it survives, by reading | What a test needs |
|---|---|---|
| `backlog-outlives-its-segment` | Masked: the reply hold (`set_queued_version`) outlasts the segment, delays erasure, and wipes the queue after 3 s. | Dump memory after the seal, before any write or discard. No existing test does. |
| `enclave-of-unknown-array-is-killed` | Not reached: an adopted shared enclave that published nothing has no member entry. Only dedicated enclaves have members of unknown array. | Repeat the test with `--members-per-enclave=1`. The shared case has its own mutation, `unpublished-members-are-ignored`, which is caught. |
| `voter-of-another-volume-leaves` | Masked: no peer runs, so the layout stays unconfirmed, and `withhold_unconfirmed_leaves` sets an unattainable margin. | Disable that rule in the mutation too, and assert on voters instead of process ids. |
| `unnamed-voter-leaves` | Masked by `withhold_unconfirmed_leaves` in the same way. | Name `a_host_that_keeps_an_unnamed_voter_asks_for_the_upgrade_again`, which waits for the refusal that the mutant removes. |
| `saved-layout-ends-voters` | Not observed: the test checks process ids and moves one member. With shared enclaves as the default, the process outlives that member. | Assert that the member still votes, or use dedicated enclaves. No other test was found. |
| `recover-gives-up-running-members` | Masked: the mutation disables `check_no_enclave` only in `plan_array`. `check_dead_members` repeats it for the same members, with the same error text. | Mutate `check_no_enclave` itself. The named test and both `a_confirmed_plan_*` tests that expect that text should then fail. |
| `catch-up-drops-header` | Not reached: the pattern matches only the fallback for unverified answers. The test's answers are verified, so `choose_header(verified_answers)` supplies the header. | Mutate both calls. The fallback needs its own test, in which every source is damaged. |
