# `close` hung in a stalled cutover

Found by a model tester of migration. With the source or the target down during the retirement or the activation, `close` had not returned after 60 s, and the closed signer then finished the migration.

A cutover holds `close` behind the held calls, without a deadline, and since the fix that lets a cutover outlast an outage nothing else ended it.
`migrate_to` now gives up at its next wakeup once `close` has waited for `operation_timeout`, which releases the held inputs in order. Cancelling at once was rejected, because a healthy cutover would then leave neither volume serving.

A model tester of the library found the same hang in a signer's second migration, which looked for the close at the driver of its own source. It now looks at the first driver, which every handle calls.

The test is `close_ends_a_cutover_whose_target_does_not_answer`.
