# `local = true` waived the domain limit on separate machines

**Found by** a model tester, on nine machines in three zones.

**How it showed.** A `hosts.toml` that had begun as that of `up` kept its `local = true`. `create` put 5 of 13 members in one zone, and reported a healthy volume. That zone's loss stopped it.

**Cause.** The flag alone decided whether a deployment is the single host of `up`.

**Fix.** `Deployment::parse`, the only reader, clears the flag in a file with several hosts. Refusing the file would have kept the daemons and commands of such a running volume from starting.

**Cost.** On such a volume, `status` fails until slots have moved out of the overfull domains, or the volume has been migrated.

**Test.** `a_file_with_several_hosts_is_no_local_cluster`.
