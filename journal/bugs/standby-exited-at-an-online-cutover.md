# A standby with both credentials failed at an online cutover

In 3 of 12 migrations of a model tester, a standby found the source retired and the target still importing. Neither error is retryable, so it exited.

**Cause.** A standby sees the retirement within 10 ms, which is before the target's activation, and it asked an importing volume for its refusal at once.

**Fix.** A standby waits while the importer is connected. Without one it still fails, so a program that tries the target first turns to the source. A plain attach is unchanged for the same reason.

**Cost.** None.

**Test.** `a_standby_asks_for_the_refusal_of_an_importing_volume_only_once_the_importer_is_gone`.
