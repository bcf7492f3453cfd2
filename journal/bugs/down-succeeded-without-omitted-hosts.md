# `down --force` reported the erasure of hosts that it had not asked

**Found by** a model tester, on real processes, in 2 of 2 runs. Release 0.4.0 has it too.

**How it showed.** A deployment had once had a second volume. Ten of 13 hosts were cut off, and removed from `hosts.toml`. `down --force` printed "the volume is erased". After the partition, the signer read all 500 sectors.

**Cause.** Only the erasure of a deployment with a single volume failed for hosts that `hosts.toml` omits.

**Fix.** The erasure of the last volume, and of all, shares that check. It exempts hosts that were declared dead.

**Open.** The erasure of one of several volumes still succeeds without them. It removes the volume's members from the layout, so a repeated command no longer knows which hosts had any, and deleting `layout.json` is no way out while other volumes need it. Such a host wipes its members once it learns the layout. No fix was built.

**Tests.** `down_of_the_last_volume_names_the_hosts_that_it_has_not_erased`. `down_of_one_of_two_volumes_names_the_hosts_that_it_has_not_erased` is expected to fail.
