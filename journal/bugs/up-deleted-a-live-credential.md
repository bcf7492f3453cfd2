# `up` deleted the credential of a live volume

`up` decided from a lock file whether the old cluster was dead, and then deleted its credential. With the file gone, it did so under running enclaves, and the data was unreadable.
Without `hosts.toml`, `create` refused the existing credential, and the cleanup after that failure deleted it. Two concurrent `up` commands could do the same.

`up` now holds a lock on a directory, looks for the host by its socket and its control port, looks for its enclaves, and probes the members with the credential, which finds those of a
copied directory. All of that is still evidence of absence, so it renames the credential and never deletes one. `down` deletes only the credential whose id it has just erased.

The tests are `up_deletes_live_credential` and the others in `up_and_down.rs`.
