# Catch-up never ended on a slow link

Found by a model tester of the network path. After one pause of 10 s, a host behind 20 Mbit/s received 485 MB in 200 s, and its members did not catch up.

## Cause

The member asked all 12 peers again at least once a second, for 96 KiB each, whatever the link delivered. The answers for the next part queued behind copies.

## Fix

A reply of 16 KiB or more, also one to an earlier request, postpones retries by twice the age of the open request, up to 5 s. A seal still asks at once.

Cost: a lost message in a long catch-up can take up to 5 s longer to repeat.

## Test

`a_member_behind_a_slow_link_catches_up`.
