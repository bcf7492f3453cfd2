# An older member was stopped beside unreported damage

**Found by** a model tester of upgrades.

**How it showed.** One cell was corrupt on 3 members of 0.1.0, which is within the fault limit. `upgrade` stopped a fourth member, and the sector was lost. For a cache line, no signer could attach afterwards.
Members of 0.2.0 on hosts without memory for a successor were stopped beside such damage too.

**Cause.** The margin rested on `damaged_count`, which covers only cells that were read. Members below protocol version 4 run no tag check before they stop, and a daemon of 0.1.0 kills any member without one.

**Fix.** `ScrubMonitor::may_stop_member`: a member that does not report `has_tag_check` stops only after the command has seen a whole scrub pass of its array in the `scrubbed_ranges` counters.
The pass starts over if a member is silent or restarts, or may have skipped a range. `upgrade`, `move`, drains and `check-restart` use the rule.
Where the daemon stops only a voter that the layout names, `upgrade` names it after the pass, so a successor that fills first does not wait.

**Cost.** Each such command waits for one pass, 15 minutes by default, and cannot proceed while a member of the array is down. An upgrade from 0.1.0 waits once for `upgrade`, and once per host for `check-restart`.

**Tests.** `check_upgrade_with_unreported_damage` in `scripts/check-upgrade` runs each release. `a_legacy_member_is_not_moved_before_a_scrub_pass` and `a_member_without_a_tag_check_is_not_drained_before_a_scrub_pass` use mock hosts.

## What remains

Cells that become corrupt while the command runs, behind the scrub, stay unknown for up to one more pass (`damage_behind_the_scrub_is_reported_before_an_older_member_stops`, expected to fail).
An array of 0.1.0 offers no faster check:

| option | why not |
|---|---|
| A candidate or the command fetches every cell | `Fetch`, `Refill` and `RepairHint` are served only to the owner or a listed member. A candidate is listed only in place of another member. |
| The command attaches | That fences the signer. |
| The signer reads every sector | A read of a healthy array asks for no parity shard. |
| A shorter scrub period | The enclave takes its settings once. No control request reads a cell. |
| A pass before each step | The first range of each pass is as old at its end. |

The rule also cannot cover a step that is already in the layout, as an interrupted older command leaves it, or `move --dead`, whose members scrub nothing.

**Closed in 0.4.0.** What remained open needed a [deleted mode](../deleted-modes.md), whose tests are deleted too.
