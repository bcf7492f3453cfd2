# A partly retired volume served a new signer

Found by a model tester of migration. Without a cache array, `retire` reached only home 0. One signer was told "retired, and never serves again", and the next, from which home 0 was hidden, read and wrote home 1. Nobody could finish the retirement.

An active home cannot know of a retirement that never reached it, and refusing every attach that misses a home would break the promise that an unreachable home fails only its own sectors.
So such a volume counts as retired only once every home is. An attach that finds it partly retired serves nothing, and retires each other home that has no connected owner. Until then the error is `Unavailable`.

Cost: a retired volume without a cache array gives `Unavailable` or `Lost` instead of `InactiveVolume` while a home does not answer.
The test is `a_signer_is_told_of_a_retirement_only_once_no_home_can_serve`.
