# A restored `drain.json` ended a serving host's voters

**Found by** a model tester. A host's directory was backed up during a drain, and restored after `--undrain` in the same boot. Its voters left with the saved margin of 0, `status` did not say why, and the next reboot of another host lost the volume.

**Cause.** The file stored the margins, and so a permission to leave that no longer held.

**Fix.** Margins exist only in a running command's lease. A saved drain only keeps enclaves from starting, and is void on a host that runs any. Its file is only in `/dev/shm`, and `status` names each drained host.

**Every other file that a host reads**

| file | an old or foreign copy |
|---|---|
| `state.json` | is replaced by any peer's newer layout. It lets a voter leave only once half of the other hosts have no newer one. Before, a cut-off daemon obeyed a `move` or `upgrade` that had been reverted since |
| `undrained`, `drained_peers.json` | decide only whether a host without enclaves starts any |
| `standbys.json` | can omit a voter, which then stays until a successor has filled |
| `enclaves.json` | is keyed by random socket names, so it is incomplete but never wrong |
| `erased.json`, `migrating.json`, `keys.json`, `hosts.toml` | make the host refuse requests, or commands refuse the host |
| `votes.json` | affects only the agreement on the next layout |
| `listen.json`, the relay's port, builds | affect only new listeners and enclaves |

The last five rows were checked by reading.

**Tests.** `a_directory_that_was_backed_up_during_a_drain_ends_no_voter`, `a_copy_of_the_drain_file_drains_no_serving_host`, `a_state_file_of_a_reverted_move_ends_no_voter`, `status_names_a_drained_host`.
