# `down --lost KEY --all` erased healthy volumes

**Found by** a model tester, on real processes, before a release had `--lost`.

**Cause.** `--all` requires `--force`, but the parser drops a requirement that conflicts with a given option, and `--lost` then supplied the force.

**Fix.** The two options conflict. The same tester found that `--lost` asked for `--volume`, which it excludes, in the first directory of several without its credential. The key now names the volume.

**Test.** `the_key_of_one_volume_does_not_permit_the_erasure_of_all`.
