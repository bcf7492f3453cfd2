# A signer refused the sectors of a lost home that it had in memory

A model tester saw a signer with the whole volume in memory refuse reads after 7 losses in a home, so that `migrate_to` could not copy them. The guide then said to stop that signer.

**Cause.** An unavailable home refuses reads even from memory, so that their success does not depend on the read cache. For a lost home that hid the last copy.

**Fix.** A committed value in memory is its sector's newest, and the cache array proves the ownership, so its read now needs no lost home. Writes are still refused. The guide says to migrate or back up first.

**Cost.** Which reads of a lost home succeed depends on the read cache.

**Tests.** `a_committed_value_in_memory_stays_readable_after_its_home_is_lost` and `a_signer_migrates_a_lost_home_from_its_memory`.
