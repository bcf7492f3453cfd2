# An old cell with its old counter is valid

Found by a model tester, in the threat model. **Open.** A member checks a cell against a counter in its own memory. A host that can put back the cell, its counter and its header on 10 members rolls the sector back for a new signer.

**Why no fix exists.** That host can write the enclave's protected memory. Take any check that a member could make, and the memory that it reads. The host saves all of it before a write, and puts it back afterwards. The member is then in a state in which it rightly answered with the old value, and it gets no input that tells the two apart: the other members are in their old states too, and a new signer knows only the credential.
A Merkle root or a hash of all counters would only [move the anchor](../cell-counters.md) to other memory of the same enclave. So freshness needs some memory that the host cannot write, and providing it is the enclave hardware's job. The counters are what this design asks it to protect, at 8 bytes per sector.

**What holds without it.** A read needs 10 shards of one version, so old cells on at most 3 members cannot be returned. That is argued from the read rule, and not tested with counters.

**Test.** `an_old_cell_with_its_old_counter_does_not_roll_a_sector_back`, which is expected to fail.
