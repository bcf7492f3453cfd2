# A fenced example signer applied a reply to another transfer

Found by the first run of `transfers_apply_exactly_once_with_a_crash_at_every_step`, before the code was committed.

**Cause.** Step 3 matched a reply by slot and sequence number, which name one transfer in the committed history. But an update's function also sees writes that never commit.
A fenced signer started a transfer under the same slot and number as its successor, and then got the authentic reply to the successor's transfer.
It loaded the payer that the reply named, looked there for the receipt of its own transfer, and panicked. It could commit nothing, so no balance was wrong.

**Fix.** A reply must equal the slot's pending transfer. The number is no longer compared: a wallet pays an idempotency key only once.

**Tests.** The model's `Fault::Fenced` runs calls on a copy of the sectors that diverges. The real-process tests took any exit of a signer for a crash, and now fail on a panic.
