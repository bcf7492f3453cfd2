# A migration's target is created importing

## Problem

A target was an ordinary volume until a migration reserved it, so a signer that tried it first read every wallet as never written ([the bug](bugs/unreserved-target-looked-empty.md)).
The reservation also had to prove the target empty by reading all of it: 6.7 s of 43 s offline, and 27 s of 148 s online, in the runs of [migration.md](migration.md) and [online-migration.md](online-migration.md). It needed a second attach when it might not fence.

## Where the source is named

| option | verdict |
|---|---|
| `create` reserves the volume before it writes the credential | It needs no format. But the library's `create_volume` does no I/O and returns the credential before any member runs, and the transition from `Active` stays. |
| A flag in the host's assignment | The host can omit it. |
| The genesis | Chosen. Its hash is the array id, which the credential and every handshake pin. A host that drops the field starts another array, which no signer reaches. |

## Formats

The postcard bytes of a genesis are its id and part of the credential, and postcard has no optional last field: `None` costs a byte, which would change every existing id.
So `import_source` is absent from the binary encoding. The id's hash appends it if there is one, and such a credential has format version 2, with the source once. Every other credential stays at version 1.

Release 0.3.0 refuses that credential by its version, also after the activation, so a migrated volume's signers cannot go back. Its hosts and enclaves drop the JSON field and compute other ids; `create` refuses them first, because that would only show as a timeout.

A migration looks at the records and not at the genesis, so it still continues one whose target 0.3.0 has reserved.

## Cost

The source must exist before the target, and a target serves no other source. A program that calls `migrate_to` on an ordinary new volume now gets `TargetNotImporting`.
