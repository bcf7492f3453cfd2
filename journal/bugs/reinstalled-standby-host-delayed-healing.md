# A reinstalled standby's host delayed healing by 10 minutes

**Found by** a model tester of the hosts. A dead host's slot had healed on a standby, whose host was then drained and reinstalled. The slot stayed down for 20 grace periods, although that host answered and 6 standbys were free.

**Cause.** A drain ended only when an undrained host reported the slot. A reinstalled host has forgotten its standbys, so none did.

**Fix.** The controller remembers which hosts last reported each slot. The drain ends once one of those reports that it is not drained, with or without the slot. The slot then has one grace period.

**Rejected.** The drained host's name would do too, but the announcement of a drain gives the controller only slots.

**Cost.** A host name per slot in each controller.

**Test.** `a_drained_standby_host_that_returns_without_its_slot_costs_one_grace_period`.
