# `migrate` reported a paused home's sectors as corrupt

Found by a model tester of migration. With one corrupt sector and another home paused, the error named only the corruption. Giving the listed sectors up turned 32 intact ones into tombstones.

The error has one cause. The [earlier fix](silent-home-was-listed-as-lost.md) let a loss yield to any other, but corruption yielded to none.
Now silence goes before a loss, and both before corruption.

`a_silent_home_is_not_reported_as_corrupt_beside_a_corrupt_sector` failed before.
