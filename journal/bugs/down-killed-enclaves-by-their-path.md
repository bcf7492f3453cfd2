# `down` killed every enclave that had been started from its path

A model tester of migration exchanged the names of two local directories. `down` checked the volume of the directory's files, and then killed the other one's enclaves too, under their signer.
The erased host also deleted the state file at its old path, which was now the other volume's.

`down` now asks each enclave for its array. It kills a silent one only if its port is that of the layout, or if all that answer are its own.
A host refuses to erase enclaves that name another array than its layout does, and leaves another volume's state file. `up` starts no host over another volume's enclaves.

The test is `down_leaves_the_enclaves_and_files_of_a_directory_that_had_its_path`.
