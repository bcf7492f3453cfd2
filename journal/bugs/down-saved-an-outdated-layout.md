# `down` saved the retired hosts and the release of an outdated layout

Found by a model tester, in the fixes that keep both beyond an erasure. After a `move` or `upgrade` in a second volume's directory, `down` in the first forgot the retired host or the new release. The next `create` then put members on that host, and a restore accepted the retired build.

**Cause.** `down` fetches the newest layout without saving it, and then wrote both records from `layout.json`.

**Fix.** It writes them from the layout that it has erased.

**Test.** `down_keeps_a_retirement_that_another_directory_has_made`. The release was checked only with the tester's script.
