# Two tests' setups raced with a status request

Both failed once, while two full CI runs shared a machine. Neither reached its assertions, and no assertion, limit or workload changed.

- `a_stopped_migration_cannot_activate_its_target_after_another_one_has_finished` asked for four pids after it had started the migration, which finished before the members were stopped. Asking first left a race, if its thread stalled for a whole migration. Now the command's standard error is a pipe with room for two lines, so it blocks after the source's probe until the test has seen every thread of the four members stop.
- `a_reboot_that_blocks_a_joiners_refill_is_reported_as_a_loss` took a pid from a single status, which lacked it. It now waits for the pid.
