# A damaged `layout.json` was signed again, and reached every host

**Found by** a model tester who worked from public failure reports.

**How it showed.** One bit flipped in a genesis in the operator's file, and `assign-standbys` succeeded. No new enclave could join that array, and the third later crash lost it.

**Cause.** The file was parsed but never compared with the copy in its signature, and the next generation was signed from it. Hosts compared only `volume_id` and the generation.

**Fix.** `Layout::load` is the only reader of a stored layout. It checks the file's checksum, the signed copy and `volume_id`. A file of release 0.1.0 has neither of the first two, so a command compares it with the hosts' copies before it plans.
A host refuses a generation that changes a genesis, a role or the capacity.

**Cost.** Every command, also `status`, refuses until the operator deletes the file. Restoring it unasked was rejected, because the damaged field may be the one that names the volume.

The signature itself is not verified here. A directory whose control key was lost or rotated holds a valid layout that its key cannot verify, and whoever can write the file can also write the keys beside it.

**Test.** `a_damaged_layout_file_reaches_no_host`, with the files of all three releases.
