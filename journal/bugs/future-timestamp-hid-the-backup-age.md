# A time in the future hid the age of a backup

**Found by** a model tester, on real processes.

**Schedule.** A signer's clock is a day ahead, and is then corrected. The restarted signer cannot write a backup.

**Effect.** After 40 s the age metric was 5 s, and `restore --max-age-seconds 10` passed.

**Cause.** The subtraction saturated at 0, and the status took the age from the wall clock again at each interval.

**Fix.** A backup more than 10 s in the future has the highest age, which raises the alert and fails the check. The status reads the wall clock once for each backup. Such a full backup makes the next one due.

**Cost.** None while the clocks agree within 10 s.

**Tests.** `a_backup_from_the_future_has_no_known_age`, and `a_dry_run_refuses_a_future_time_and_a_damaged_earlier_backup`.
