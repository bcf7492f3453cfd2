# Open: shards of a deleted value can outlive `wait_erased` outside the members

Argued by a model reviewer. `erasure_covers_a_replaced_member_that_is_cut_off` reproduces one case, and is expected to fail.

No case brings a key back: no read reaches these shards. Plaintext takes the data key and a break into an enclave. The code is systematic, so the reviewer's test then got a sector's first 416 bytes from shards 0 and 9 alone.

| copy | why it stays |
|---|---|
| A replaced member or a candidate that is cut off | The host can keep it paused, so no message or timer makes it erase. No answer tells it from a dead one, so waiting for it would block erasure for ever after each crash. |
| Recorded frames | The host has the bytes. They are useless once both ends have dropped the session's keys, but a paused end keeps them. |
| A retired volume | A repeated migration reads it, so wiping at retirement would turn a crash into a loss. `down` erases it. |
| A failed migration's target | The source's signers [refuse `wait_erased`](later-signer-missed-a-failed-target.md). `down` erases it. |

Since the first two cannot be erased, they could only be made useless, by a data key that changes with each deletion. That key would need rollback-proof storage of its own, with the same problem, and is not built.

## Why the first case has no fix

Take two histories: the member is paused, or it is dead. No running node can tell them apart. After a crash, `wait_erased` must return, so it also returns in the first, and a paused process changes no byte.
A member that wipes itself after a timeout fails for the same reason, because the host stops its clock. It would also turn a partition of four members into a lost array.

The host that keeps such a member gains nothing from it: no quorum counts its answers, and it holds one or two of 10 shards of a ciphertext.

## Why `wait_erased` does not refuse instead

A signer never learns that a replaced member or a retired volume is gone: an erased one is silent, like a hidden one. A refusal would have to last until the operator ends it, after every crash of a member, and after every cutover, which promises callers no error. It would also rest on the word of the operator, whom the threat model does not trust.
