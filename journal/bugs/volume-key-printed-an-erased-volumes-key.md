# `volume-key` printed the key of an erased volume

**Found by** a model tester.

**How it showed.** The operator had deleted the credential, as the deployment guide says. In a directory that once had a trial volume, `volume-key` printed that volume's key and succeeded.

**Cause.** Without a credential, it took the only file of an erased volume. Only `down` saved such a file, and only from a credential.

**Fix.** The key is public, and the layout's genesis has it. `volume-key` prints that of the directory's current volume, or fails and names the files of erased ones. `down` saves the key from the layout too. `restore` and `--restore-from` take an erased volume's key only from a directory without a credential and a layout.

**Cost.** After `down`, read `keys/volume-ID.pub` instead of running `volume-key`.

**Test.** `volume_key_prints_only_the_key_of_the_directorys_current_volume`.
