# Upgrades between different builds

## Problem

The upgrade tests use one binary twice, with bytes appended to change its measurement. That covers the rolling replacement and `min_release`, and nothing about formats.

## Check

`scripts/check-upgrade OLD NEW`, with release builds on a busy 32-vCPU VM: 39 enclaves, 5,000 sectors, 2,000 updates/s for 20 s.

| build | commit | differences |
|---|---|---|
| old | `9bc0374` | |
| new | `281fe0b`, the fix below, and a throwaway protocol version 2 | Changed storage, catch-up, refill pacing and layout fields. On a version 2 session it sends each `Ack` as a new variant, and ignores the old one. |

| host and signer | operator's command | errors | wrong answers | update p99 | maximum |
|---|---|--:|--:|--:|--:|
| old | new | 0 | 0 | 11.6 ms | 49 ms |
| new | old | 0 | 0 | 13.4 ms | 70 ms |

In the second run, the signer had sessions of both versions in each array. After each run, the other build's signer read and checked every sector.
Replacing the host process with another build was not part of the check.

## What it found

The first attempt at the second run failed: "layout generation 1 does not follow the host's generation 1". The old command dropped the new `cpu_affinity` field and published the layout again,
and the host took the difference for another operator's change. An old host that relays a layout drops such fields too, so this could have blocked every later `move` and `upgrade`.

| option | verdict |
|---|---|
| Keep unknown fields in every struct of the layout | Not built. It would put JSON values into `MemberConfig`, a type of the trusted protocol crate. |
| Compare only each member's host, address and build | Chosen. Those are all that a command changes. A dropped setting returns to its default. |
