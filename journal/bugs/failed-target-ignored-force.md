# `migrate --failed-target` ignored `--force`

Found by a model tester of migration. While the signer of the failed migration hung with its sessions open, the replacement was refused, and no volume served.

The library had only a replacement that never fences. With `--force`, the command now calls `force_replace_migration_target`.

`a_forced_replacement_fences_the_signer_that_hangs_in_its_migration` failed before.
