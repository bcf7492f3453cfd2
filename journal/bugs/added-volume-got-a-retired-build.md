# An added volume got a retired build

**Found by** a model tester, by reading. A unit test confirmed it.

**How it showed.** An array that was lost during an upgrade keeps its old build. If it later counted as `unavailable`, the target of a restore or migration got that build, although the upgrade had retired it.

**Cause.** `choose_added_build` took the oldest build of the arrays that are not `lost`, and ignored the layout's `min_release`.

**Fix.** It takes the oldest build that is not retired, and refuses a retired one by the check of `upgrade`.

**Cost.** A deployment in which only retired builds remain takes no new volume.

**Test.** `no_volume_gets_the_retired_build_of_an_unavailable_array`.
