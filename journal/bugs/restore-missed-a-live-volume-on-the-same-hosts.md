# A restore missed a live source on the target's own hosts

**Found by** a model tester.

**Schedule.** An operator creates a volume with `--restore-from KEY --hosts-from DIR`, and runs `restore --volume-key KEY --to NEW --yes`, while the source still serves on the same hosts.

**Effect.** The refusal for a live source looked only at the volume of `--dir`, which the runbook does not pass. Both volumes then had the same keys, the new one as unverified sectors.

**Fix.** It looks for the source among all volumes on the hosts of `--dir` and of `--to`.

**Test.** `a_restore_refuses_beside_a_live_volume_on_the_targets_hosts`.
