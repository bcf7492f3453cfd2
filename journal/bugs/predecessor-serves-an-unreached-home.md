# Without a cache array, a predecessor serves a home that its successor has not reached (partly open)

Found by a model's comparison of the documents. A fenced signer should get no commit and no read. Without a cache array each home fences on its own, and an attach did not wait for a silent one. Each home still has one owner, so no version is updated twice.

## Fix

Without a cache array, an attach needs every home that is not lost, both before it fences and before it serves.
Cost: one silent or partitioned home blocks every attach of such a volume. A volume with a cache array, which is the default, is unaffected.

Test: `a_predecessor_gets_no_commit_from_a_home_that_its_successor_has_not_reached`. Two tests that attached beside a silent home now report that home as lost.

## A faked loss has no fix

A host can fake a loss with blank enclaves. Divide the homes into two sets, called home 0 and home 1 below. Take signer A, and its successor B, to which the host shows home 1 as lost. It shows home 0 as lost to A.

1. B gets the same messages as when home 1 is really lost and A has crashed. If it refuses, the intact home 0 is unreadable for ever, because no signer can attach and a migration needs every home.
2. A gets the same messages as when home 0 is really lost and there is no successor. If it refuses, the intact home 1 is unreadable.
3. The host delivers nothing between the two sides, and controls both clocks, so neither a message nor a lease can separate the cases.

So either both serve, or the real loss of one set destroys the other's data, which breaks promise 1 for those arrays. Every rule that fences here picks the second for some loss:

| each call confirms on | intact homes become unreadable after the loss of |
|---|---|
| home 0, as in release 0.1.0, where [it was a bug](lost-home-blocked-the-others.md) | home 0 |
| a majority of the homes, which is 33 arrays by default and was not built | half of the homes, so one of two |
| every home that it does not see lost | none, but the host then fakes the second loss too |

Letting both serve loses nothing and returns no old value. Each home has one owner, B gets `Lost` for A's sectors, and whoever attaches them later sees A's writes (`a_signer_that_keeps_home_0_gets_no_result_from_the_homes_of_its_successor`).

`a_predecessor_gets_no_commit_from_a_home_whose_loss_the_host_fakes` fakes both losses, and is expected to fail.
