# `export` wrote below an unmounted disk

**Found by** a model tester, as a lead.

**Schedule.** A signer has written backups to a disk, which is then unmounted. The operator runs `export` for that directory.

**Effect.** It started a chain below the mount point, and reported success. The signer then found its directory, and continued there.

**Cause.** Only signers consulted `credential.backups`.

**Fix.** `export` applies the same check before it attaches.

That fix recorded nothing, because a line would make every signer without backups refuse, and a directory that was only exported to is often deleted on purpose. So a scheduled export still wrote below the mount point.

**Second fix.** `export` records its directories in `credential.exports`, by the same code. No signer reads that file.

**Cost.** After deleting such a directory on purpose, the operator must create it again. The error names it.

**Still open.** A machine's first export to a directory reads the same for an unmounted disk as for a new one.

**Tests.** `export_refuses_the_signers_backup_directory_if_it_is_gone`, `an_export_refuses_the_unmounted_disk_of_an_earlier_export`, and `the_first_export_of_a_machine_refuses_an_unmounted_disk`, which is expected to fail.
