# Retired hosts

## Problem

[Later commands refilled a host that `move` had emptied](bugs/move-refilled-retired-hosts.md), because nothing remembered why it was empty.

## Options

| option | verdict |
|---|---|
| Refuse every placement while an emptied host is listed | It needs the same memory, and makes a fleet's replacement stop after each host. |
| A file in the cluster directory | Another operator's copy lacks it. |
| A flag on the emptied host, like a drain | A dead host cannot take it, and a reinstallation or a restored disk loses it. |
| No field: every empty host counts as retired | An idle host of a large fleet, or a new one, looks the same. |
| `retired_hosts` in the layout | Chosen. All operators see it, and the agreement orders it with every placement. |

## The rule

`move` retires its source in the first generation that takes a slot from it, so that nothing refills a half-emptied host after an interruption. A source without slots is retired with the removal of its standbys. A zonal drain retires nobody.
The planners skip retired hosts. `commit_generation`, which every command passes, also refuses a generation that gives one a member or a standby that it lacked. So a planner that forgets the rule fails instead of losing data.

`move --to` readmits only the targets that receive a slot, because a script may list every host there. `readmit-host` is a command of its own: `trust-host` would also accept whatever key answers.
A name stays after it leaves `hosts.toml`, since copies of that file differ.

A dead host keeps a standby on which a member may still run. That entry is the only record of such a voter, and a later command drops it.

## Earlier releases

An earlier daemon drops the field, but keeps the signed copy, from which decoding restores it. It refuses the compact form of a vote or a publication, and gets the whole layout instead.

An earlier command signs a generation without the field. A daemon therefore gives such a command no vote while the layout has retired hosts. Refusing only the proposal was rejected: older daemons may have accepted it, and then every later ballot would have to propose it again.

A layout without the field is unknown, not empty. If any slot has been moved, each host without members and standbys counts as retired, and the next generation records that. A host that has no entry in `host_keys` was added since, and does not count. Release 0.3.0 has no keys, so there it does.
That can retire an idle host by mistake, which `status` shows and `readmit-host` undoes. It cannot find a host that the earlier release has already refilled, or given a standby again: its layout is that of a host in use. The manual says to run `move --from` again for those.

## After `down`

A model tester found that the power-cut runbook put members on retired hosts, because `down` deleted the layout. It now keeps their names in `keys/retired-hosts.json`, from which `create` starts. `a_host_stays_retired_for_the_next_volume` is the test.
The inference also takes an earlier release's `upgrade` for a move, since both set `abandoned_join_segment`. That [stays open](bugs/earlier-upgrade-retires-a-spare-host.md).
