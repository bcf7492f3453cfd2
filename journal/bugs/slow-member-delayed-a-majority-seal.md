# One slow member delayed the recovery from four crashes

**Found by** a model, by reading. It was written down as a limit of [the majority seal](../majority-seal.md).

**How it showed.** Four members of the cache array exit, and a fifth is paused. Eight voters decode every line, but the volume stayed down until the fifth answered or an order named it.

**Cause.** The seal required each silent member to be removable, and the refill after it waited for every member.

**Fix.** In an array without spares, the seal keeps a member that has a session and has been silent for `vacancy_timeout`. A refill does without it for each range that decodes.

## Why it is safe

| risk | rule |
|---|---|
| A timeout removes a member | It stays listed, and installs the record when it returns. Only the same evidence as before removes one |
| Its promise would show that an undecodable write never committed | The seal proceeds only if 7 promisers hold everything through `start`. Otherwise it waits, as before |
| A level of only 7 weakens an array within its fault limit | The removed members alone must exceed that limit |
| A refill misses the newest version | A source answers only once it has applied `start`, and 7 answers meet every write quorum |
| A refill gives up a sector that its shard would complete | A range with such a sector still waits for every member |
| A joiner reports a blocked refill that then finishes | A member without a session is still awaited, and no check is answered during a decode |

A majority of promises fences the old segment as before, whoever is silent.

**Wrong guess: that the refill could stop waiting after its usual three timeouts.** The joiners then voted without a sector that the slow member could supply, which `a_refill_from_a_majority_waits_for_every_member` showed.

**Cost.** None at rest. If the kept member has died, the array needs an order or its `Join`, as before. A home still waits, because an operator orders its seal anyway, and can name the member.

**Tests.** `one_slow_member_does_not_delay_the_recovery_from_four_crashes` and `a_silent_member_beside_three_crashes_causes_no_majority_seal`.
`a_silent_member_delays_the_seal_of_an_undecodable_write_and_stays` replaces a test that required the wait in every case. `one_declared_death_among_exits_needs_an_order` now closes the dead members' sessions.
