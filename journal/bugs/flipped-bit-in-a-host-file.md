# A flipped bit ended a drain, or changed a vote or a key

**Found by** a model tester, by reading; a test then reproduced it.

**How it showed.** With one bit of `boot_id` changed, a restarted daemon took the machine for rebooted and started members, after the operator was told that a reboot was safe. A changed `votes.json` or `keys.json` was also taken at face value.

**Cause.** Most flipped bits in a number or a hex string leave valid JSON.

**Fix.** These files and both layout files carry a SHA-256 `checksum`, which earlier releases ignore. A damaged drain file keeps the drain, and damaged votes are recovered from the other hosts.
With damaged keys the daemon does not start and `restart-host` refuses, because `control.pub` may hold a retired key.

**Cost.** A file of an earlier release is unprotected until it is next written. A damaged drain file also outlasts a reboot, until `--undrain`.

Three tests edit such a file as their setup, and now also remove its checksum or adjust its signed copy. Their assertions are unchanged: `a_drain_outlasts_the_daemon_and_ends_with_a_reboot`,
`a_host_accepts_its_layout_with_other_settings_but_not_with_other_members` and `neither_a_host_nor_a_command_adopts_a_layout_that_a_host_made`.

**Test.** `a_flipped_bit_ends_no_drain_and_changes_no_vote_or_key` and `a_checksum_detects_every_flipped_bit_and_ignores_formatting`.
