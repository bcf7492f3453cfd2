# A wrong `declare-dead` made an intact cache array report `lost`

**Found by** a model tester of the operator's commands. A rack with 3 members was cut off, and one more enclave crashed. `declare-dead` for the rack's slots succeeded, and `status` and the signer reported `lost` until the partition ended. The runbook for that state erases the volume.

**Cause.** The [exception for a lost home](dead-host-hid-a-lost-home.md) applied to every volume, but only a volume without a cache array needs it to attach.

**Fix.** With a cache array, `declare-dead` refuses every array that has no quorum.

**Cost.** If such a volume's machines are dead, their hosts must start again before the array is `lost`, as in 0.2.0.

**Limit.** Without a cache array, the same wrong declaration still makes an intact home report `lost`. The command cannot tell a cut-off machine from a dead one.

**Test.** `declare_dead_refuses_to_complete_the_loss_of_a_cache_array`.
