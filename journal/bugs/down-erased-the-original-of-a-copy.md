# `down` in a copy of `hosts.toml` and the keys erased the original

Found by a model tester of migration. A local `down` took any layout from the host in `hosts.toml`, and `up` in such a copy even advised running it.

The host's layout now counts only if that host holds the directory's lock file, or the credential names it. `up` gives its advice only under that lock.
Reading for the same mistake showed that a `layout.json` of one volume beside the credential of another decided for the layout, which `status` can restore from the hosts. That is now refused.

The test is `down_in_a_copy_that_does_not_name_one_volume_erases_nothing`.
