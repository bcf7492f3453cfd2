# Transfers between volumes

## Problem

One signer caps a volume, so a large deployment splits its wallets over several. `update_many` is atomic only within one volume.
A transfer between two must apply exactly once in bounded space, while the host carries every message, owns the clocks, and restarts or duplicates either signer.
It belongs in the example, on the public library, and must stay short enough to copy. The options below were weighed on paper. Only the chosen ones were built.

## The protocol

| option | commits | verdict |
|---|---|---|
| One process attaches both volumes | 2 | It fences both signers, and the two writes are still not atomic. |
| Two-phase commit with a coordinator | 5 | The coordinator needs a volume of its own. The payee must reserve its decision, and stays locked while the host withholds the verdict. |
| Escrow that expires | 2 or 3 | The host owns both clocks, so it can have the payer refunded and the payee credited. |
| Debit, then a credit that cannot be refused | 3 | Money sent to a deleted wallet needs a suspense account and an operator. |
| Debit, then the payee's signer decides, then the payer's settles | 3 | Chosen. One volume records the decision, and everything else repeats it. A lost volume leaves its transfers pending, as in every safe option. |

## Remembering what was applied

| option | state | verdict |
|---|---|---|
| A set of transfer ids at the payee | unbounded | Dropping one needs a fourth message, and then a rule for its replay. |
| The payee's 32 receipts | none added | Many payers share no order of keys, so there is no safe "older than". A missing payee has no sector for its rejection. |
| One sequence number per channel | 1 number, and a queue | One dropped message, or one payee on an unavailable home, stalls the channel. Rejections need a window besides. |
| A table of slots, each with its own sequence number | 32 slots | Chosen, after the session slots of NFS 4.1. Reusing a slot is the acknowledgment, so nothing is collected, and slots do not wait for each other. |

A channel is one sector, and every transfer of a pair writes it. Updates of one sector pipeline, so the bound for a concurrent signer is the 32 slots per three commits and two messages.
That is an estimate: 20,000/s per direction at 1.6 ms. More would take several sectors per pair.

## Keys and partition numbers

The first plan was a file with a shared key, and the partition number as an argument. The host could then start a second, empty volume as partition 1.
That one rejects a transfer that the real one credits, and the refund creates money. Listing volume ids in the file stops this, but a migration changes the id.

So `link` generates a key per pair and stores it in both volumes, with their numbers. The signer's command line is unchanged, no key reaches a disk, and a migration copies the channel like any sector.
The first end records its peer's volume id, so a repeat after a crash gives the key only to that volume. Ed25519 would let a third party verify a message, which nobody needs, and would put tens of microseconds on the volume's thread.

A payee is a partition and a wallet in it. Global wallet numbers would have made every signer read its partition number at attach, so one lost home would have stopped a single signer that today still serves the others.

## Smaller choices

- The counter is assigned in step 3. Assigned with the debit, each refund would leave a gap in the wallet's counters.
- A pending receipt is never dropped, which blocks a wallet after 31 later payments. Otherwise its caller could never learn whether it was refunded.
- A credit leaves room for the wallet's possible refunds, because step 3 cannot refuse.
- A payee beyond the capacity gets a recorded rejection. As an `InvalidArgument`, it would hold a slot forever.
- Step 3 does not return the signature, so that it goes only to the payment's caller. That costs a fourth round trip.
- Signers have no sockets. The host carries the messages in any case, and a test can then be that host.

## Testing the source itself

A test of pure step functions would miss the rules that matter most: which sectors share a commit, and what is released after an error. A storage trait would reach them, but clutter the code that people copy.
The test instead compiles the example's files in a crate that names itself `ramvault`, over a model of the volume. Its first run found [a bug](bugs/fenced-signer-settled-another-transfer.md).
3,000 seeds of 600 actions pass. So do 3 runs of 180 transfers between three real clusters, with 395 to 472 requests per run cut off by a kill or a fence.

Each rule was then broken by itself. A dash means that the real-process tests were not run for it.

| change | model | real processes |
|---|---|---|
| the HMAC's result is ignored | seed 0 | caught |
| a repeated request is credited again | seed 0 | caught |
| an older request is credited | seed 0 | caught |
| any reply settles a slot | seed 0 | caught |
| a refund adds nothing | seed 0 | caught |
| the request leaves before the commit | seed 0 | caught |
| the reply leaves before the commit | seed 0 | caught |
| a rejection is not recorded | seed 0 | - |
| a slot keeps its sequence number | seed 0 | - |
| a wallet with a pending transfer is deleted | seed 0 | - |
| an invalid payee is an error | seed 0 | - |
| a pending receipt is dropped | seed 1 | - |
| a credit leaves no room for refunds | seed 3 | - |
| `link` gives a key to another volume | the link test | - |
| the destination is not checked | survives | - |

The last is equivalent here: a reflected message names the receiver as its source, and a volume has no channel to itself. The check stays, so that `Channel` does not rely on how its caller finds it.

## Speed

The [last section](#speed) has the table, from a loaded machine. With one caller, a transfer between volumes took 2.46, 2.07 and 2.03 ms at the median, and one within a volume 0.63, 0.46 and 0.46 ms.
That ratio of about four is the ratio of round trips. Eight callers got 1,044, 1,141 and 842 transfers/s against 3,710, 3,844 and 3,000, because each signer serves one request at a time.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Speed

```sh
cargo test --workspace --test cli example_signer -- --ignored --nocapture
```

Two signers each have a home array and a cache array. Each caller waits for its signature before it pays again. These are the ranges of three runs of the optimized development build,
on 16 of 32 AMD EPYC vCPUs, while other work kept the machine's load average between 31 and 51.

| transfer | callers | per second | p50, ms | p99, ms |
|---|---|---|---|---|
| within a volume | 1 | 1,700 to 2,130 | 0.46 to 0.63 | 0.69 to 0.90 |
| between volumes | 1 | 410 to 480 | 2.0 to 2.5 | 3.1 to 3.4 |
| within a volume | 8 | 3,000 to 3,840 | 2.0 to 2.7 | 7.1 to 7.9 |
| between volumes | 8 | 840 to 1,140 | 6.6 to 9.1 | 14 to 20 |

A transfer between volumes takes four round trips: three steps and the repeated `pay`. The table leaves out the fifth, `acknowledge`. The example's one request at a time sets the rate.

### Tests

```sh
scripts/test -E 'test(example_signer) or binary(example_transfers)'
```

On a cluster whose links drop, delay, replay, reorder and tamper with frames, the test kills the signer during payments, runs
two at once, resumes a paused one after its successor has paid, and kills enclaves. It verifies every signature that any
instance released, and requires one message per counter, one counter per payment, no skipped counter, and exact balances.

With two such clusters, it also drops, replays, reorders, alters and misroutes the messages between signers, and requires the exact balance of every wallet.
`-- --ignored three_signers` runs a longer version on three.

`example_transfers` compiles the example's source files against a model of the volume. In seeded schedules of three signers, any step fails before its commit, after it, or in a fenced copy,
and every balance is checked after each step. `RAMVAULT_TRANSFER_SEEDS` sets the number of seeds, 40 by default.
