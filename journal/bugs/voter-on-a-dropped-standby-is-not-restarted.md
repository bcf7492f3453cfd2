# A voter on a dropped standby is not restarted

**Open.**

**Found** during [another fix](dropped-standby-was-charged-twice.md).

**How it shows.** A slot heals onto a standby while a `move` drops that standby. If the voter then crashes, its host starts no enclave, although the slot's own host is still dead.

**Cause.** The layout has no room for the slot on that host, and [a start there](silent-hosts-used-dropped-standbys.md) could give the domain a fourth voter.

**Workaround.** Start the slot's own host, or `move` the slot.

**Test.** `a_voter_that_crashes_on_a_dropped_standby_is_restarted`, which is expected to fail. `a_voter_that_crashes_on_a_listed_standby_is_restarted` passes.

**Rejected.** A restart while the layout shows room in the domain. The layout omits other voters on dropped standbys and those that a `move` has yet to replace, and a command can give the room away during the restart.

The arrays have since come to [enforce the domain limit](../failure-domains.md), which removes that risk. A restart would still use memory and an enclave that a command may have given away, on a host that the operator may have emptied, and no controller hears of the slot there to cancel it. It was not built.
