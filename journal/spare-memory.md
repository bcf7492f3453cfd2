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
