# A call failed just after the faults had stopped

The simulator showed this, and its workload hid it by repeating such reads. It no longer does.

| cause | state |
|---|---|
| An array read's own timeout ended before a member's next retry | Fixed: the volume [repeats the read](reads-ignored-longer-timeouts.md) until the call's timeout |
| The volume refused calls at once while an array was reported unavailable, and only the next retry ended that report | Fixed: a new call makes the writer retry, and waits 100 ms for the answers |
| With `max_open_operations` below 16, no call could wait. Seeds 1300040493 and 1300048555 showed it | Fixed: the share is rounded up |
| A home that had missed `attach_timeout` refused at once, until its writer's next retry. Seed 1600287653 showed it | Fixed: it is tested like an unavailable array. `an_array_that_never_attaches_is_reported_with_the_cause` now waits those 100 ms for the same error |

Cost: a refusal takes 100 ms. At most a sixteenth of `max_open_operations` wait for one array, so that it cannot take every operation slot. Further calls are refused at once.
Only an answer tells the signer that a fault has ended, so a call whose timeout ends before the next retry's answer still fails.

Tests: `a_read_succeeds_as_soon_as_a_home_that_missed_attach_timeout_answers`, `a_read_succeeds_as_soon_as_a_partition_has_healed`, `a_sixteenth_of_the_calls_wait_for_an_unavailable_home_and_keep_their_order`, `one_call_waits_for_an_unavailable_home_under_a_limit_below_16`.
