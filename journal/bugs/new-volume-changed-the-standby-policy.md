# A new volume's option turned off the healing of all others

**Found by** a model tester, on real processes.

**How it showed.** After `create --hosts-from --standbys 0` for a scratch volume, no volume had a standby, and a dead host never healed.

**Cause.** The deployment has one policy, because volumes share standbys, and the command stored its options as that.

**Fix.** It refuses `--standbys` and `--grace-seconds` unless they equal the policy, and no longer writes it. `assign-standbys` changes it.

**Test.** `a_new_volume_changes_no_standby_policy`.
