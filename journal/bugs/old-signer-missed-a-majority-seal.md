# A signer of 0.3.0 missed a majority seal

**Found by** the simulator and by a model that read the code.

Format 6 has since come to [refuse that signer](old-signer-lost-the-volume.md), which replaces the rule for homes and the oracle's exemptions below.

**How it showed.** Such a signer writes no headers, and decodes no `majority_segment`.

1. The seal lost a line without a header. That line could hide any sector, so no successor attached.
2. The signer acknowledged an open write whose body the seal had lost.
3. It released a line whose write-back a recovered home had lost.

## Options

| rule | why not, or why |
|---|---|
| No majority seal until a new signer has attached and backfilled the headers | Four crashes then lose the whole volume, although nearly every seal loses no line: a line at rest decodes from any 7 members |
| The seal fences an owner of version 5 | After a seal that lost a line, that owner has the only copy and the only name of its sector. Fencing it loses the volume |
| Sealed members take the lost entry from the owner | A signer of version 5 sends a sealed member no entries. It has resent them before the seal wherever it could |
| The record names the owner's version | Members of version 5 drop the field, so a new signer that attached during the upgrade would count as old |
| **Cache array: the seal gives up a line without a header only if it has committed and the owner is connected** | Chosen. Otherwise it waits, which is reversible, and ending it would have left a volume that nobody can attach or a false acknowledgment |
| **Home: after a majority seal, members answer a write of version 5 with `Sealed`** | Chosen. The signer keeps its lines and serves the other homes. Release 0.3.0 had lost that home for good |

## What remains

- If the missing members are dead, and the seal waits, the volume is lost, as it was in 0.3.0 with any four losses. No survivor knows the line's sector.
- After a seal that gave up a committed line, the volume depends on its signer until that has overwritten or evicted the line. A standby's label check does not fence it. The simulator's oracle still excuses a failed attach if that signer crashes first.
- A signer of 0.3.0 reads a recovered home's tombstones as `Corrupt`, and calls a recoverable array `Lost`. Both are refusals, which only an upgrade of the signer ends.

**Tests.** `schedules/majority_seal/old_signers.rs`. Three of its five failed before the fix.

## An old signer cannot attach beside a lost line

Seed 40159453 on fc328dae fails with `durability`. A majority seal lost one line's body, and its signer was fenced before its rewrite committed. The next signer attached by that line's header. The one after it had protocol version 5, which drops headers, so its attach failed as `Corrupt`, and with it a call on another sector.
No other data is lost, and a signer of this release attaches.

No member can fix it. The old signer names a line's sector only by its label, which is coded like the body and so is lost with it. Members have no key to make a label from the header. If they reported the line as empty, the signer would read that sector's older value from its home. So the refusal is the only right answer.
The oracle now accepts `Corrupt` for any sector from a signer of version 5 that has not attached, once the cache array has had an undecodable write.
