# An earlier release's upgrade makes a spare host count as retired

**Open.** `an_upgrade_of_an_earlier_release_retires_no_spare_host` is expected to fail.

**Found by** a model tester, on real processes.

**How it showed.** After `upgrade` of 0.4.0, and no `move`, an idle host counted as retired. `move --dead` then put second slots on other hosts instead of using it. No data was at risk.

**Cause.** `upgrade` and `move` set the same fields of a member.

**Why it stays.** Let an earlier release move one host's slots to the spare host and back, and then upgrade. Every member has the host and the fields that the upgrade alone gives it, but the spare host has been emptied, and the operator may stop it. A wrong retirement costs one `readmit-host`, and a missed one can lose data.
