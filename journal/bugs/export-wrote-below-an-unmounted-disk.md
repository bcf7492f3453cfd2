# `export` wrote below an unmounted disk

**Found by** a model tester, as a lead.

**Schedule.** A signer has written backups to a disk, which is then unmounted. The operator runs `export` for that directory.

**Effect.** It started a chain below the mount point, and reported success. The signer then found its directory, and continued there.

**Cause.** Only signers consulted `credential.backups`.

**Fix.** `export` applies the same check before it attaches.

That fix recorded nothing, because a line would make every signer without backups refuse, and a directory that was only exported to is often deleted on purpose. So a scheduled export still wrote below the mount point.

**Second fix.** `export` records its directories in `credential.exports`, by the same code. No signer reads that file.

**Cost.** After deleting such a directory on purpose, the operator must create it again. The error names it.

**Third fix.** A first export also refuses if `/etc/fstab` lists the directory's mount point, and the kernel has no such mount. Creating the volume's subdirectory overrides that.

**Still open.** For a disk that is mounted by hand or by a unit file, `export` cannot tell. Take two machines: on one the path is an empty mount point, and on the other an empty directory on the intended disk. The arguments, the files and both mount tables are the same. So is any record in the volume, because two machines may use one path on their own disks. A rule that refuses the first therefore refuses every first export on the second. An option that permits it would stay in a scheduled command, and protect nothing.

**Tests.** `export_refuses_the_signers_backup_directory_if_it_is_gone`, `an_export_refuses_the_unmounted_disk_of_an_earlier_export`, `a_configured_mount_point_without_a_mount_is_found`, and `the_first_export_of_a_machine_refuses_an_unmounted_disk`, which is expected to fail.
