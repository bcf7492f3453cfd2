# `down` erased the source of a migration that had not retired it yet

A model tester of migration ended `migrate` during its copy, and went on with the runbook's `down`. It succeeded, and every sector was lost.
The guard read only the source's lifecycle, which is `Active` until the last two steps, and the runbook had stopped the signer.

`migrate` and `bench --migrate-to` now write `migrating.json` before anything can fail, and `down` refuses until `migrated.json` names the volume too.
A lifecycle `Exporting` would also reach other copies of the directory. It was not built: members and signers of earlier releases cannot decode a record with it.

Cost: `migrate` needs a writable source directory, and after a migration that was refused or given up, `down` needs `--force` or the file's removal.
The test is `down_does_not_erase_a_source_that_a_failed_migration_left_active`.
