# Two stalls that are not traced

Found by the simulator, in a million seeds from 27011100000. **Open.** Both also fail on 9a66ad0d, and neither loses data or gives a wrong answer.

| seed | how it shows | test, which is expected to fail |
|---|---|---|
| 27011226222 | Exactly 10 of 15 members vote, and a read fails as `Unavailable` after the faults have stopped | `a_read_succeeds_with_exactly_a_quorum_of_fifteen_members` |
| 27011272664 | A 6+2 array is beyond its fault limit. For 31 s it neither seals nor is reported as lost, while its candidates keep filling | `an_array_beyond_its_fault_limit_seals_or_is_reported_as_lost` |
