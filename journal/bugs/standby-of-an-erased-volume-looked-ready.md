# The standby of an erased volume looked like a ready one

Found by a model tester. After a power cut and a restore, a standby on a surviving machine kept waiting with the old credential. Its log and its metrics were as empty as a ready standby's.

**Cause.** `wait_for_takeover` waits through every outage and reports nothing. The guide tells library users to call `probe`, and `serve --standby` did not.

**Fix.** It probes every 30 s, and 10 s after a failure. It logs each failure with its cause, and exports `ramvault_standby_ready`. It does not exit: an erased volume is only silent, and another volume's refusal can come from a stale address.

**Cost.** One session with each enclave per probe, and one confirmation of each home by the signer.

**Test.** `the_standby_of_an_erased_volume_is_not_ready`.
