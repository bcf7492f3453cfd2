# Nothing named the spare limit when writes paused

A model tester of the protocol's fixes killed one machine of five, with spares for 1/32 of the sectors and no standby for one slot. Writes timed out, and `status` said only `degraded`.

The pause is [intended](spare-pressure-vacated-live-members.md), but the writer did not report it. Its timeouts and `status` now name the limit and the remedy.

Tests: `the_writer_names_the_spare_limit_only_while_writes_pause`, `status_names_the_spare_limit_only_while_writes_pause`.

## Reads behind a paused write

A signer could not read a sector whose own write was paused, because the volume had replaced the value in memory, and a read waits for that commit.
The volume now holds a write unsent during the pause. Those that it sent before the report reached it still commit, as far as they fit the writer's window.

Tests: `a_sector_is_readable_while_its_write_pauses_at_the_spare_limit`, `a_write_that_pauses_at_the_spare_limit_has_no_effect_and_delays_no_read`, `only_the_writes_that_the_volume_has_exempted_commit_during_a_pause`.
