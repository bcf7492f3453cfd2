# The power-cut runbook erased before any check, and could not be repeated

**Found by** a model tester, who showed the overwritten key and the dead machine, and argued the rest.

**How it showed.**

- Its second command was `down --force --yes`. That erased a volume that still served, or one without a usable backup. Repeated after a success, it erased the restored volume.
- After a `create` with too few sectors, the repetition overwrote `old-volume.pub` with the empty target's key.
- With one machine off, `down` first said to remove it from `hosts.toml`, and then to list it again.

**Cause.** The steps were general commands, and none knew which volume the operator meant, or why.

**Fix.** The key file is written once, the dry run comes first, and each step runs only after the previous one has succeeded. `down --lost FILE` erases only:

- the volume of that key, if no majority of its cache array can be running, and no home has enough members to decode. A member on a host that `hosts.toml` omits counts as running;
- or a target for that key whose cache array reports that it is importing.

It refuses while a listed host is silent, before it erases any. Hosts that are not listed need no erasure, because they have too few shards. `create --restore-from` refuses fewer sectors than the old volume had.
A lost target is refused, because it may have served and have newer backups of its own.

**Limit.** The evidence is the hosts'. It catches mistakes, and a hostile host can erase a volume anyway.

**Tests.** `a_sector_from_before_a_power_cut_refuses_until_it_is_accepted` pastes the block after an interrupted attempt, and again after a success. Also `a_paused_volume_and_an_intact_home_do_not_pass_for_lost`, `a_volume_is_replaced_without_a_machine_that_does_not_boot` and `several_lost_volumes_are_erased_without_a_machine_that_does_not_boot`.
