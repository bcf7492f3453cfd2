# A whole header on every member

## Problem

The [majority seal](majority-seal.md) rolls forward, so it can keep a write of which only one shard survives. For a cache line, the coded label then does not decode either.
Nobody knows which sector that line hides, so no home can be trusted, and one write costs the volume. In a home, a lost body also took its volume version and its tombstone bit, so no other copy could be proven current.

## Encryption

An array version is assigned again after a rollback, also by another signer, so (sector, version) is no unique nonce.
Times are medians of three runs on one core of a busy AMD EPYC machine, at `opt-level` 2. Encrypting and encoding the cache stripe took 3,174, 3,211 and 2,666 ns in the same runs.

| option | stored bytes | ns | result |
|---|---|---|---|
| AEGIS-256X2 with the stripe's random nonce | 56 | 89, 90, 88 | A home would need 1.63 times its data |
| AES-256-GCM with the epoch in the nonce | 36 | 156, 160, 133 | The epoch must be stored, and one repeated nonce reveals the authentication key |
| AES-128-GCM-SIV | 32 | 128, 131, 122 | Saves 25 ns with a shorter key than the sectors have |
| AES-256-GCM-SIV, nonce (sector, version) | 32 | 156, 157, 146 | Chosen. A repeated nonce shows only whether two headers are equal. Decryption takes 219, 219 and 192 ns |

## Cost

These are computed from the formats. The effect on an update's latency has not been measured.

| | before | now |
|---|---|---|
| memory per home sector and member | 456 bytes, 1.447 times the data | 488 bytes, 1.549 times |
| the same with 65,536 lines for 3 million sectors | 1.49 times | 1.60 times |
| bytes per cache write and member | 608 | 640, and 1 or 2 per entry |
| bytes per sector of a signer's read | 432 | 432 |
| tags per write and member | 1 | 1 |
| allocations | | one more per entry and member, on each side |

The cell repeats its 8-byte counter, so 480 bytes would be possible. That changes the 448-byte layout, which fills exactly 7 cache lines, and was not tried.
A read's reply has no header, because the stripe has one. Only after a proven loss does the writer fetch the header, to see whether it is a tombstone's.

## Protection

| option | result |
|---|---|
| No tag; the scrub compares the members' copies and keeps the most frequent | Built first, and wrong. With a lost body and three equally corrupt copies, the corrupt ones were half of the intact cells' answers. The vote then overwrote the good copies |
| A tag per header | 16 more bytes, and a second tag per write |
| The header in the cell's tagged bytes or nonce | Every check of a provisional cell would need the header too |
| XOR the header, folded to 16 bytes, into the tag of the table's cell | Chosen: no bytes, and a corrupt header is a bad tag, which the existing scrub and repair handle |

The mask detects accidents. It is no MAC: the headers are in the enclave's own memory, beside the tag key and the counters.
A damaged line still serves its header, like its label, now only if [a checksum](bugs/catch-up-copied-a-corrupt-header.md#a-checksum-without-memory) matches. The signer authenticates it, and a member takes such copies only by a vote, and never in place of a verified one.

A home keeps no version outside the cell, which would cost 8 more bytes. A home sector with 8 damaged cells therefore loses its header with its version.

## What remains redundant

Signers of protocol version 5 read only the coded label, and their writes have no header. The label, the members' copy of its bytes and `FetchLabels` can go with that version.
