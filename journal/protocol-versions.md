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
