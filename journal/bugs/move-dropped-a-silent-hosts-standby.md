# A move dropped the occupied standby of a silent host

**Found by** a model tester of upgrades and planned work.

**How it showed.** A slot voted on a standby whose daemon was stopped. Moves put 4 voters in that failure domain, whose loss then lost the array.

**Cause.** `remove_excess_standbys` treated a standby as free unless its host reported an occupant. Once the standby had left the layout, nothing charged its voter to the domain.

**Fix.** One rule, `may_have_unseen_occupant`: a silent host's standby counts as occupied while some listed member of its array has not answered. It stays in the layout, and placement and each commit charge it to its domain.

**Cost.** Such a domain can refuse a slot that would fit, until the host answers or is moved.

**Test.** `a_move_does_not_take_the_room_of_a_silent_hosts_standby`.
