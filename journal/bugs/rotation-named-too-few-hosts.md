# `rotate-key` did not name every host that kept the old key

Found by a model, by reading. In both cases the command succeeded without a warning.

| the host | cause | fix | test |
|---|---|---|---|
| is in the layout, but not in the operator's `hosts.toml` | The command named only the hosts whose requests had failed. | It also names the layout's unlisted hosts. | `a_rotation_names_a_host_of_the_layout_that_hosts_toml_lacks` |
| cannot save `keys.json`, so a restart restores the old key | It learned the keys from the last request, kept them in memory, and answered. | It refuses that request while its keys are unsaved. | `a_rotation_names_a_host_whose_restart_would_restore_the_old_key` |

Cost: two more requests to each host per rotation, which a silent host delays.
