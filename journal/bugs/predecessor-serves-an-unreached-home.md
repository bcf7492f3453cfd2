# Without a cache array, a predecessor serves a home that its successor has not reached (open)

Found by a model's comparison of the documents. A fenced signer should get no commit and no read. Without a cache array each home fences on its own, and an attach does not wait for a silent one. Each home still has one owner, so no version is updated twice.

Waiting for every home, or confirming each call on a shared one, would let one lost home stop the others. Neither was built. A volume with a cache array, which is the default, confirms each call there.

`a_predecessor_gets_no_commit_from_a_home_that_its_successor_has_not_reached` is expected to fail.
