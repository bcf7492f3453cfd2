# Without a cache array, a predecessor serves a home that its successor has not reached (partly open)

Found by a model's comparison of the documents. A fenced signer should get no commit and no read. Without a cache array each home fences on its own, and an attach did not wait for a silent one. Each home still has one owner, so no version is updated twice.

## Fix

Without a cache array, an attach needs every home that is not lost, both before it fences and before it serves.
Cost: one silent or partitioned home blocks every attach of such a volume. A volume with a cache array, which is the default, is unaffected.

Test: `a_predecessor_gets_no_commit_from_a_home_that_its_successor_has_not_reached`. Two tests that attached beside a silent home now report that home as lost.

## Open

A host can fake a loss with blank enclaves. The successor gets the same messages as after a real loss, so refusing both would let one lost home make every other home unreadable for good.
Confirming each call on a shared home has the same cost. `a_predecessor_gets_no_commit_from_a_home_whose_loss_the_host_fakes` is expected to fail.
