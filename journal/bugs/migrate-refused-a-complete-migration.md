# `migrate` needed `--force` to confirm a complete migration

Argued by a model tester of the signer. The manual exempts a complete migration from the check for a connected signer, and so does the plan. But the command made its own check first. Operators so passed `--force`, which fences the signer if the migration is not complete.

The command skips its check if `status` shows every earlier volume retired and every array of the target active. The plan still refuses a connected signer before any attach.

The test is `a_migration_refuses_bad_arguments_and_then_moves_every_sector`.
