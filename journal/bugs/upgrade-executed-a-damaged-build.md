# `upgrade` executed a damaged copy of the running build

**Found by** a model tester of healing, on real processes.

**How it showed.** With the operator's copy truncated, every `upgrade` failed with "release 1 failed a trial run on this machine", although each host had an intact copy.

**Cause.** `upgrade` runs that copy to read its protocol versions, and checked only that the file exists.

**Fix.** It verifies the hash first, and replaces a damaged copy with a host's. The other builds that commands execute have just been stored and verified.

**Cost.** One more hash of each running build.

**Test.** `upgrade_replaces_a_damaged_copy_of_the_running_build_and_does_not_execute_it`.
