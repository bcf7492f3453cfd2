# Nothing named the spare limit when writes paused

A model tester of the protocol's fixes killed one machine of five, with spares for 1/32 of the sectors and no standby for one slot. Writes timed out, and `status` said only `degraded`.

The pause is [intended](spare-pressure-vacated-live-members.md), but the writer did not report it. Its timeouts and `status` now name the limit and the remedy.

Tests: `the_writer_names_the_spare_limit_only_while_writes_pause`, `status_names_the_spare_limit_only_while_writes_pause`.

## Open

A signer cannot read a sector whose own write is paused. The volume has replaced the value in memory, and later updates may depend on the new one, so a read waits for the commit. Serving the old value needs a second value per sector, and proof that the write has not left the writer. No fix was built. A new signer reads those sectors.
`a_sector_is_readable_while_its_write_pauses_at_the_spare_limit` is expected to fail.
