# With 64 cache lines or fewer, a lost home can keep them all (partly open)

A model tester of the library created a volume with `--cache-lines 64`, wrote one batch of 64 sectors of home 0, and destroyed that home. Every batch on home 1 then failed with "no cache line became free". Single writes still worked.

## Cause

A lost home's lines are its sectors' only copies, so they stay. Lines are reserved for each home only beyond the 64 that one batch can need.

## Options

| option | why it was not taken |
|---|---|
| Reserve lines anyway | A batch that works today would wait for ever, without any fault |
| Refuse so small a cache array | It helps no existing volume, and refuses a documented value |

## Fix

A batch within one home goes directly to that home if it would exceed the home's quota or wait for a line.
Tests: `a_lost_home_cannot_pin_every_line_of_64`, `a_batch_within_one_home_needs_no_line`.

A batch across homes is atomic only in the cache array, so it can still exceed a home's quota. Those lines are now written back as soon as they commit (`a_home_gives_up_the_lines_of_a_batch_that_has_exceeded_its_quota`).
Cost: their sectors are written twice.

## What stays open, and why

The home can be lost before that write-back. A volume with 64 lines accepts a batch of 64 sectors, so 63 lines then hold the only copy of a committed batch.
Freeing one destroys an acknowledged write, and would roll back part of that batch if the loss was faked. A batch across two other homes needs two lines, so it must fail.
This takes a fourth loss, and fewer lines than 64 plus the number of homes. The default is at least 1,024.

`a_batch_across_homes_commits_although_a_lost_home_has_63_of_64_lines` is expected to fail.
