# The manual, and how its examples are tested

## Problem

The user's pages had about 47,000 words, mostly tables of rare cases in terms that no page defined. One shell example ran in a test. Nothing checked a link.

## Decision

`docs/concepts.md` defines the terms, and each other page serves one task. The pages now have about 14,500 words.

| what left the pages | where it is |
|---|---|
| Option lists, and the contract of each call | `--help` and rustdoc, which already had them |
| The caps of the trusted code | `crates/ramvault-protocol/src/limits.md` |
| Transfers between volumes | the example signer's README |
| Rare cases, and measurements of single runs | the section "Details from the manual" of each decision's entry |

Each guide has a rehearsal that causes its failure on one machine, so a reader can run the same commands as the tests.

| way to run the examples | result |
|---|---|
| A script of its own in CI | Not built. It needs its own build of the programs, or must wait for that of the tests |
| A new shell for each block | Not built. It loses the variables and background jobs that a reader's terminal keeps |
| One bash process per page, driven by a test of the `cli` binary | Chosen. The tests run beside the others, and each fails if its page has an `sh` block that it did not paste |

The 15 tests took 46 s, three at a time on a loaded machine. One takes all of that time, and 30 s of it is the retirement of a volume with a lost home. The others take 1 to 9 s.
Blocks that only run `cargo build` or `pip install` are skipped. Commands inside a sentence or a table are not run, and `--undrain` stands in for a reboot.

## What checking the pages found

| the old page said | in fact |
|---|---|
| After a reboot, wait with `until ramvault status` | In three zones a drained host has no slots, so `status` succeeds while it is down, and `rebalance` then moves nothing |
| A volume permits 4,294,967,295 attaches | A header has 30 bits for the epoch |
| An array has at most 76,695,844 sectors | That was for cells of 448 bytes. They have 432 |
| Parity 4 and 5 need 1.67 and 1.79 times the data | 1.61 and 1.73 times |

One wrong guess: the first test simulated a reboot by deleting the drain's file. The other hosts also record a drain, with the boot id, so the host stayed drained.
