# A second protocol version

Two changes before release 0.1.0 altered the wire format under version 1 and regenerated its fixture. An upgrade across them hung without a message.
The session's version was negotiated and then discarded, so there had been no other way to change a message.

| option | result |
|---|---|
| Append variants, as the first plan said | `Record` is inside three messages, so each new field would have tripled them in the state machines too. |
| New fields in a trailer | Version 1 refuses trailing bytes. |
| A frozen copy of version 1, converted at the session | Chosen: 150 lines, and the state machines see only the current types. |

A message that version 1 cannot express is dropped on such a session. That needs no new safety argument, because the host may drop any message.

Builds from before 0.1.0 also claim version 1, so the handshake cannot tell them apart, and I first left it at that. With a real one (the parent of `6e37524`), a new signer
fenced the owner and then timed out, and so did that build's signer against new members. A session of version 1 with a signer now starts with a message that only the released
format decodes, in a future segment, which any node answers with `GetRecord`. Both directions are then refused with `PrereleaseFormat`, and the epoch stays unchanged.

## Versions 1 to 4 are deleted

Release 0.3.0, `7d9eefd`, is the last with them, and `617306f` the last commit. Nine known issues existed only beside such a peer, and no newer process could fix them. The deletion removed 2,000 lines.
The entries in `bugs/` about those versions describe that code, and their tests went with it.

| how version 5 omits a field of version 6 | result |
|---|---|
| A frozen copy of the types, as for version 1 | 250 lines that each new field touches |
| Trailers, as in versions 3 and 5 | Two more places per field, a loop for one inside `Occupancy`, and JSON loses the field |
| One serde attribute that reads the session's version from a thread-local | Chosen |
