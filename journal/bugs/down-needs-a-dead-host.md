# `down` does not succeed while a host is dead

Argued by a model's reading of the documents. It is so, and cannot be otherwise: a dead host and one that is cut off give the same silence, and the second still holds shards that the credential can decrypt.
`down` erases every other host, names the silent one and keeps the credential, so nothing blocks but its exit code. The error now says how to go on once the operator knows that the host is gone.

`down_keeps_the_credential_until_it_has_seen_every_host_erased` shows such a host returning with its enclaves.
