# How much memory spares get

## Problem

Spares had a default limit of 262,144, or 1/32 of the sectors. A partition of a large array reached it, the 3 silent slots became vacant, and one crash then lost
every sector (`bugs/partition-vacated-three-slots.md`). A member keeps at most one spare per sector, so the need is bounded.

## Options

The sizes are computed. A spare is planned at two cells, 896 bytes: its cell, its bookkeeping, and the unused third of a block.

| option | planned bytes per sector and member | a long partition |
|---|---|---|
| the old limit | 448, and spares were not planned | vacates slots after 196,608 distinct sectors |
| never vacate, and pause writes at the old limit | 484 or more | stops the signer with only one member cut off |
| a spare per sector | 1,352, of which 456 are resident at rest | costs nothing |

The last is the default. The main job's 3 million sectors plan 53 GB over all hosts, and use 18 GB.

Two cases get less. Above 25.4 million sectors per array the plan would exceed 32 GiB per enclave, so spares get what the table leaves. And hosts that could hold a
volume before must still accept it, so `create` halves the spares until the volume fits. Both then vacate at three quarters of the memory that they have.

The default limit is twice the sector count, so that the threshold at three quarters needs no special case.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Spare memory

While a member is paused, cut off or slow, the others keep a spare shard of each sector that it has missed. Placement reserves 864 bytes per spare, and 1,248 per line for the log of a cache array without spares, which stay unused otherwise.

| case | spares that are planned |
|---|---|
| Default, up to 25.4 million sectors per array | one per sector, so writes never pause |
| A larger array | what the table leaves of 32 GiB, and at least 1/32 of the sectors |
| The hosts cannot hold the default | 1/2, 1/4 and so on down to 1/32 of the sectors: the most that fits |
| `--spare-limit N` | N |

At the limit, writes pause until the silent member answers or is replaced. No member loses its slot to free spares.

### Resources

| resource | need |
|---|---|
| Storage memory | 472 bytes per sector on each of 13 members, which is 1.50 times the data, 690 per cache line, and 4 MiB per enclave. Placement also reserves spare memory. |
| Memory of a signer | 4.4 KB per written sector and 36 bytes per unwritten one, if the whole volume takes at most half of the available memory. Otherwise up to 280 MB for the lines, 200 MB for the read cache and 4 bytes per sector |
| Memory of `ramvault host` | About 40 MB for 845 enclaves, whatever the size of the builds. Placement keeps a reserve. |
| Locked memory | `RLIMIT_MEMLOCK` must cover an enclave's table, its counters, its spares and 256 MiB. Otherwise it runs unlocked, and `status` warns. A deployment refuses that while swap is on. |
| Descriptors of a host | 4 per enclave or standby and 256 more. It raises its soft limit to the hard limit. |
| Descriptors of a signer | One per thread and enclave: at most 845 for 64 home arrays. It raises its soft limit if necessary. |
| Bandwidth of a signer | 8 KB per write to the cache array (8.4 KB if it has spares), and 5.5 KB per write-back or direct write: about 1.4 Gbit/s at 20,000 updates/s. Congestion adds nothing. A slow or dead member adds at most 100% to a home, and 30% to a cache array with spares. |
| Ports of a host | One per enclave and standby, and one each for upgrades, control and metrics |
