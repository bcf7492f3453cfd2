# A migration or a restore forgot the replaced recipients

**Found by** a model tester, as a lead.

**Schedule.** The operator replaces a recipient and destroys its identity. The volume is migrated or restored, and a signer starts with the old options.

**Effect.** It wrote backups that nobody could decrypt.

**Cause.** Only the volume's own manifests listed the replaced recipients, and the new volume had none.

**Fix.** A volume without backups takes the list from the newest manifest of its source, in the same backup directory. Its `import_source` identifies that volume. Its first backup carries the list on.

The signer does not have the source's key, so it parses that manifest unverified. The result can only cause a refusal, and at most 1,024 current and 1,024 replaced keys are inherited. Taking the lists of all volumes in the directory was rejected, because one volume's change would stop the backups of an unrelated one.

**Cost.** The host can now feed the manifest parser, which is fuzzed, and can make a new volume's signer refuse to start, as it already can through `credential.backups`. The list is still lost with another backup directory, or across a volume that never had a backup.

**Test.** `a_recipient_stays_replaced_after_a_migration_or_a_restore`.
