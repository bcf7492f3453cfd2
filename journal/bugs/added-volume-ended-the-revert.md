# An added volume ended the revert

**Found by** a model tester.

**How it showed.** After `upgrade --keep-min-release` and `create --hosts-from`, the revert failed for every volume.

**Cause.** A new array admits no build below its own, and it shares enclaves with the others.

**Fix.** `create --hosts-from` refuses until `min_release` has risen. Beside a lost array it does not, because the readable sectors need the new volume.

Giving the new volume the deployment's `min_release` was rejected. Its members cannot know that the older build has the majority seal, so the volume would survive no fourth loss.

**Cost.** A deployment must finish or revert its trial before it adds a volume.

**Test.** `no_volume_is_added_while_the_upgrade_can_be_reverted`.
