# A successor's hold did not depend on its progress

Found by model testers of reports and healing, on real processes.

## Symptom

With a reduced spare limit and steady writes, successors started over until `upgrade` timed out. Conversely, a successor behind a link that dropped large packets blocked `wait_erased` for good.

## Cause

The incumbent dropped the hold whenever its spares passed three quarters of the limit, and otherwise renewed it on every request.

## Fix

It drops the hold of a successor that is behind and has not advanced for 3 s, or for 500 ms under spare pressure.
The first version went by the successor's `applied`, which stands still while it copies a long log. It now goes by `frontier`.

## Tests

`a_successor_that_follows_the_log_keeps_its_hold_at_the_spare_limit` and `a_successor_that_asks_but_does_not_follow_the_log_loses_its_hold`.

## Cost

At a reduced spare limit, writes run no faster than the successor follows the log.
