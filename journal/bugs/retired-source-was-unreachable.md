# An intact retired source was unreachable once its target was lost

**Found by** a model tester of migration, and left open in [an earlier entry](target-lost-just-before-the-retirement.md).

**How it showed.** The target lost its cache array and a home after the retirement. `--failed-target` refused, and no command read the source, although it had every sector.

**Cause.** Only a migration attached a retired volume, and a migration must prove that its copy is current.

**What is impossible.** That proof. Let run A lose the target before it activates. In run B it activates and serves a write, and the host then hides it behind blank enclaves. The source and the operator get the same messages in both, so whatever serves the source's sectors as current in A brings an old counter back in B.

**Fix.** `export --retired` attaches the source in its retired lifecycle, through a handle that can only take snapshots, and writes an ordinary full backup. Its restore marks every sector as unverified. The source stays retired, and `restore` refuses while the successor may serve. This also covers a target that is lost soon after its activation, before its first backup.

An `export` before every `migrate` was rejected as the remedy: an online migration has no moment for it.

**Cost.** None until it is used.

**Test.** `a_retired_source_is_exported_and_restored_once_its_successor_is_lost`.
