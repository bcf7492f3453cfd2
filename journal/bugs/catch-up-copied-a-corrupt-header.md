# Catch-up copied a corrupt header

**Found by** the simulator, in 10 of the first 40,000 seeds that flipped header bits. No release has it.

**How it showed.** A successor or a lagging member stored a wrong header under a valid tag.

**Cause.** The primary's tag covers the header. `iter_log` omitted a primary with a bad tag, but still listed the header beside the intact spare or the version.

**Fix.** Catch-up prefers a header that came with its primary, and a candidate copies no other.

**Wrong first fix.** The log listed a header only with a valid primary. Then 16 of 40,000 seeds stored a write without any header, mostly of sectors that were corrupt on many members.

**Left.** A header can still be wrong if no answer has a valid primary, or if the host flips the same bit again during a repair (1 of 40,000 seeds; that cause is inferred from the code). The signer authenticates every header.

**Test.** `a_successor_does_not_copy_a_corrupt_header_from_the_log`.

## Beyond the fault limit

Found by the simulator, with seed 8021930 on 375b08ea. The oracle was wrong.

Three of the four members that supplied a write had corrupt headers, two of them with the same flipped bit. The cell's tag covers the shard and the header together, so a member cannot tell which of them is corrupt.

| option | result |
|---|---|
| Copy only headers that a tag has verified | A line whose cells are all corrupt would lose its name, which fails every attach. |
| A checksum per header | Memory for a fault that needs more corrupt copies than the fault limit, in the enclave's own memory. |
| Keep the vote | A wrong header is no worse than none, because the signer authenticates every copy and takes any authentic one. |

The vote stays. The oracle accepts a wrong header only if it is byte for byte that of a cell with a bad tag, and its sector is corrupt beyond the fault limit.

Marking such a cell invalid instead would be worse: its shard is right, and beyond the fault limit it may be the last one that decodes the sector. The member has no key with which to test a header, so no rule can tell the right one from two equal wrong ones.

[A checksum](#a-checksum-without-memory) later replaced that exemption.

## Beside members of protocol version 5

Found by the simulator, in 3 of 250,000 seeds on fc328dae: 40003969, 40046517 and 40133421.

Every verified answer came without a header, so the vote fell back to the one damaged cell, within the fault limit. That fallback now applies only if no answer is verified, or the write does not decode.

**Test.** `catch_up_copies_no_corrupt_header_of_a_write_that_decodes_without_it`. Its first form passed without the fix, because the write decoded without the damaged holder's answer, or that holder had repaired its cell.

## A checksum without memory

All earlier attempts changed the receiver, which cannot tell a right header from a wrong one. The source can, with a checksum, and the objection to that was its memory.

A cell's counter had 8 bits for 3 kinds and 56 for the number of tags. It now has 2 and 50, and the other 12 bits of its word hold a checksum of the header.
A member serves a header only if that matches, so a damaged cell still supplies an intact header, and never a corrupt one. No message changes.

| option | result |
|---|---|
| 4 more bytes per sector | The enclaves are at their target of 1.55 times the data, and an upgrade would need larger reservations |
| A flag for an unverified header, in protocol version 7 | The receiver would still vote for the wrong one |
| No header if the unverified copies differ | One corrupt copy among 12 would cost the header, and equally corrupt ones would still spread |

**Cost.** A few arithmetic instructions per write, on a word that it stores anyway. An enclave now aborts after 2^50 tags, which takes 350 years at 100,000 per second.

**Limits.** The checksum detects every flip of one bit, and misses 1 in 4,093 arbitrary changes. Members of release 0.4.0 have none, so the vote and the preference for verified headers stay.

The oracle now accepts no wrong header. Beyond the fault limit it accepts a missing one, if the host has changed a header of that sector.

**Test.** `catch_up_stores_no_corrupt_header_under_a_valid_tag`, which now requires the right header.
