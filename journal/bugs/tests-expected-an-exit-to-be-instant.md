# Tests expected an enclave's exit to be instant

**Found by** CI, once, at a load average of 250, in `a_hung_enclave_with_one_replaced_member_survives_and_takes_it_back`.

**Cause.** By reading: the test waited until the enclave's sockets were closed, and then asserted that its process was gone. A process closes its sockets before its exit ends. Four more tests had that assertion after such a wait.

**Fix.** They wait for the exit. A second reader noted that this bounds the exit only by the tests' timeout. The test that `move` returns only after the exit keeps its assertion.
