# `export` wrote below an unmounted disk

**Found by** a model tester, as a lead.

**Schedule.** A signer has written backups to a disk, which is then unmounted. The operator runs `export` for that directory.

**Effect.** It started a chain below the mount point, and reported success. The signer then found its directory, and continued there.

**Cause.** Only signers consulted `credential.backups`.

**Fix.** `export` applies the same check before it attaches.

**Cost.** None. `export` records nothing, because a line would make every signer without backups refuse, and a directory that was only exported to is often deleted on purpose. So it still creates any directory that no signer on this machine has used.

**Test.** `export_refuses_the_signers_backup_directory_if_it_is_gone`.
