# A second volume was placed in the memory of the first one's unwritten tables

**Found by** a model tester of the memory reservations.

**How it showed.** Two volumes of 750 MiB were both created on a machine of 1,200 MiB, and took 1,500 MiB once written.

**Cause.** A daemon reserved only spares and standbys, but a table too becomes resident only as it is written.

**Fix.** A daemon reserves its planned memory less its enclaves' anonymous memory, and updates the amount in each round of layout synchronization.

**Cost.** The amount is one round old. Until the next, new writes count twice, and the table of an enclave that has exited counts as free.

**Test.** `a_second_volume_on_a_machine_leaves_the_first_one_room_for_its_unwritten_tables`.
