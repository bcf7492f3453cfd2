# The power-cut runbook failed without most machines

**Found by** a model tester, on real processes.

**How it showed.** With seven cache members on hosts that `hosts.toml` no longer lists, `down --lost` refused and named no way forward. `down --force` erased the other hosts, and failed until `layout.json` was deleted. After that deletion, `restore` refused, because no file had the volume's release.

**Cause.** Both refusals are right: omitted machines may only be cut off, and then still have the volume. But the guide had neither, and `down` saved the volume's summary only after a complete erasure.

**Fix.** `down` saves the summary and the retired hosts before it asks for the deletion. The error of `down --lost` and the guide name the steps.

**Test.** `a_volume_is_replaced_although_most_of_its_machines_do_not_boot`.
