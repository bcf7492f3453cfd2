# `nbd` ended a volume's backups without a word

**Found by** a model tester, who compared the guides with the programs.

**How it showed.** `nbd` attached to a volume whose signers wrote backups, and wrote none. It had no backup options, so a power cut lost everything since its start.

**Cause.** The rule that [refuses such a signer](../backup-record.md) applies only to those that ask for it, and `nbd` did not.

**Fix.** It takes the options, the checks and the last backup of `serve`.

**Cost.** On a volume with periodic backups, or a restored one, a command line of 0.4.0 needs those options or `--no-backups`. Other volumes are unaffected.

**Test.** `the_server_writes_backups_and_refuses_to_end_them`.
