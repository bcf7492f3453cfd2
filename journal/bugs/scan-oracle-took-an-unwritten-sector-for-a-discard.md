# The scan oracle took a rewritten unwritten sector for a discard

**Found by** the simulator, in seed 4101911014 on d18e6e69. The oracle was wrong, and the product was right.

**How it showed.** A scan returned `Unwritten` for a sector, and the oracle expected `Discarded` at version 0.0.

**Cause.** Nobody had written or discarded the sector. Two corrupt cells in a 4+1 array made it undecodable, and the signer rewrote it from memory. The stored form of an unwritten sector is a tombstone of version 0.0 (see `lost_unwritten_and_unverified_sectors_have_headers_of_their_own`). The oracle decoded every tombstone as a discard.

**Fix.** The oracle decodes a tombstone of version 0.0 as `Unwritten`. It still requires one exact value, and now rejects `Discarded` at that version, as the linearizability check does.

**Test.** `the_scan_oracle_expects_a_rewritten_unwritten_sector_to_stay_unwritten`.
