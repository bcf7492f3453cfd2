# Two mutations were removed without a reason

A model tester found that 75bfeae removed `clock-exhausts-stamps` and `provisional-cell-has-its-tag`, and that `join-replaces-a-healed-member` had no confirmed run. The first two are restored.

| mutation | caught by |
|---|---|
| `clock-exhausts-stamps` | `a_clock_jump_does_not_confirm_a_fenced_writer` |
| `join-replaces-a-healed-member` | `a_returned_hosts_enclave_replaces_only_a_member_that_its_host_saw_exit` |
| `provisional-cell-has-its-tag` | `a_provisional_cell_gets_its_tag_only_when_it_commits`, which is new |

The last one survived the scripted schedules, because the cell's counter also rejects a provisional cell in the table. The new test checks the rule directly.
