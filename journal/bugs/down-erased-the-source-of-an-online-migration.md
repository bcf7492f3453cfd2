# `down` erased the source of an unfinished `migrate_to`

Found by a model tester of the commands' fixes. The signer was killed during the copy, `down` succeeded, and the target stayed importing. The only guard was `migrating.json`, which the library cannot write.

A signer now sends `OwnerHasStartedExport` to every member before it touches the target, and again with each new record and session. A member keeps that across owners, and one such member makes `down` refuse until `migrate` has succeeded.
The record cannot hold the flag, because members of protocol version 2 must decode it. So it ends once every member has been replaced after that signer's exit. The source is then active and complete, like any volume that `down` erases.

Cost: the source of a migration that was given up needs `--force`. The test is `down_does_not_erase_the_source_of_an_unfinished_online_migration`.

`ramvault migrate` sends the notice too, once it has attached the source. Before that, only the directory that ran it had a guard, because an earlier attach would fence the signer of a migration that is then refused.
The command now first asks every host to save the same record, and a host that has it reports its members as a source. A host that is down or older does not stop the migration, so a command that reached no host still leaves only its own file.
Cost: deleting `migrating.json` no longer permits `down` after a refused migration; that needs `--force`. The test is `down_without_the_marker_file_does_not_erase_the_source_of_a_refused_migration`.
