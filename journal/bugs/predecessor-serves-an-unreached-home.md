# Without a cache array, a predecessor serves a home that its successor has not reached (partly open)

Found by a model's comparison of the documents. A fenced signer should get no commit and no read. Without a cache array each home fences on its own, and an attach did not wait for a silent one. Each home still has one owner, so no version is updated twice.

## Fix

Without a cache array, an attach needs every home that is not lost, both before it fences and before it serves.
Cost: one silent or partitioned home blocks every attach of such a volume. A volume with a cache array, which is the default, is unaffected.

Test: `a_predecessor_gets_no_commit_from_a_home_that_its_successor_has_not_reached`. Two tests that attached beside a silent home now report that home as lost.

## A faked loss

A host can fake a loss with blank enclaves. The successor then skipped that home, and both signers committed.

Each call now also waits for confirmations from a quorum of homes: more than half, or half with home 0. A write waits before it is sent. A signer that has attached less than a quorum is read-only.
So a successor that can commit has fenced its predecessor on every home. A predecessor of an earlier release still confirms on one home only.

Tests: `a_predecessor_gets_no_commit_from_a_home_whose_loss_the_host_fakes`, `exactly_one_signer_commits_however_the_host_divides_the_homes`, and on real processes `without_a_cache_array_a_minority_of_the_homes_is_read_only`.

### Cost

Only volumes with several homes and no cache array pay it. Calls stall while no quorum answers, and a real loss of the quorum makes the volume read-only for good. With two homes, that is the loss of home 0 (`the_second_of_two_homes_stays_writable_after_the_loss_of_home_0`, expected to fail).

Median latency of `ramvault bench --seconds 4 --polling false`, one run each on an overloaded machine. The old signer was a release build and the new one a development build, so the figures are rough.

| homes | calls/s | before | after |
|---|---|---|---|
| 3 | 200 | 2.4 ms | 5.1 ms |
| 3 | 5,000 | 5.2 ms | 8.8 ms |
| 32 | 200 | 2.5 ms | 19.5 ms |
| 32 | 5,000 | 12.3 ms | 21.7 ms |

## What stays open, and why

A read-only attach does not fence a predecessor that keeps a quorum. For the same reason, a successor with a quorum does not fence a read-only signer. Take signer A, and its successor B, to which the host shows a quorum of homes as lost. It shows the other homes as lost to A.

1. B gets the same messages as when that quorum is really lost and A has crashed. If it refuses, the intact homes are unreadable for ever, because no signer can attach and a migration needs every home.
2. A gets the same messages as when the other homes are really lost and there is no successor. If it refuses, the intact quorum is unreadable.
3. The host delivers nothing between the two sides, and controls both clocks, so neither a message nor a lease can separate the cases.

So either both serve, or a real loss destroys intact data, as it [once did](lost-home-blocked-the-others.md). Only A commits, and no old value is returned: each home has one owner, and B gets `Lost` for A's sectors.

`a_read_only_attach_fences_a_predecessor_that_keeps_a_quorum_of_homes` is expected to fail.

## Resolution

The volume without a cache array is [deleted](../deleted-modes.md), with the quorum of homes and these tests.
