# A call can fail just after the faults have stopped (partly open)

The simulator showed this, and its workload repeats such reads.

| cause | state |
|---|---|
| An array read's own timeout ended before a member's next retry | Fixed: the volume [repeats the read](reads-ignored-longer-timeouts.md) until the call's timeout |
| The call's own timeout is shorter than a retry interval, which grows to 1 s | Open |
| The volume refuses calls at once while an array is reported unavailable, and only the next retry ends that report | Open |

Nothing tells the signer that a fault has ended, except an answer. Holding calls instead of refusing them would let one unavailable home take every operation slot, and shorter intervals only narrow the window. Neither was built.

`a_read_succeeds_as_soon_as_a_partition_has_healed` is expected to fail.
