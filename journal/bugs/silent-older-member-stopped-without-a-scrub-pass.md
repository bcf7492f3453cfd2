# A silent older member was stopped without a scrub pass

**Found by** a model tester of upgrades.

**How it showed.** A member of 0.2.0 was paused for the first 3 s of `upgrade`, on a host without memory for a successor. It stopped a second after it resumed, beside unreported damage on 3 members, and 15 sectors were lost.

**Cause.** `upgrade` and the drain applied the scrub rule only to members that had answered the last status.

**Fix.** `upgrade` leaves a silent member that may vote unnamed, and names it once it answers and may stop. A drain is not requested while a running member of its host is silent and may need the pass.

**Cost.** A silent member does not show its build, so one of this release also delays the start of a drain.

**Tests.** `an_upgrade_does_not_name_a_silent_member_before_a_scrub_pass` and `a_silent_member_is_not_drained_before_a_scrub_pass`.
