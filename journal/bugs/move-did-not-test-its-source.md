# A move passed its network test, and never finished

**Found by** a model tester of planned work.

**How it showed.** A firewall separated only the target from the source. The layout changed, and the successor stayed at 0%.

**Cause.** The test left out the source, from which a successor copies.

**Fix.** It includes the source, unless the status already shows its members as cut off.

**Test.** `a_move_is_refused_if_its_target_cannot_reach_its_source`.
