# `down` erased a volume that its directory was not created for

**Found by** a model tester, on real processes, with no fault and no `--force`.

**How it showed.** In the directory of an erased volume, any command saved the layout of the next volume on those hosts, and a repeated `down` then erased that one. In a migration's source directory, to which the target's credential had been delivered for the signer, `down` erased the target.

**Cause.** `down` took files for the directory's identity that others write: a read-only command fetches `layout.json`, and an operator copies credentials.

**Fix.** Without `--volume`, `down` needs `volume.json`, or else the credential of the deployment's first volume. Every added volume's directory has `volume.json`, so another credential can only be a copy. `down` also leaves `volume.json` behind, so that `status` does not report the next volume as the directory's.

**Rejected.** If `create` always wrote `volume.json`, a signer could no longer start from the source's directory with the target's credential, and the directories of earlier releases would stay exposed.

**Cost.** An operator who has deleted the credential must pass `--volume NAME`, which the error spells out. After `down`, a directory follows a volume that was created elsewhere only once `volume.json` is deleted.

**Tests.** `down_in_the_directory_of_an_erased_volume_leaves_the_next_one` and `down_does_not_follow_a_credential_that_was_delivered_to_the_first_directory`.
