# A host with a blocked file system kept its empty slots

Found by a model tester of reports, on real processes.

## Symptom

Its killed enclaves were not restarted, no standby started, and `status` showed no cause.

## Cause

The starter thread blocked in the check of a build, and a slot that waits for its start counted as filling without a limit.

## Fix

Once that thread has made no progress for 10 s, an empty slot has a crash loop cause and counts as down.

## Tests

`the_slots_of_a_host_whose_file_system_blocks_heal`.
