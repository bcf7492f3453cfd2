# `check-restart` refused a healthy volume

Found by the upgrade check, in one of three runs. **Open.** During the upgrade from 0.4.0, it said that array 0 would have too few voters.

**Probable cause**, not traced. A voter without the signer's session [now counts as down](drain-counted-voters-without-the-signer.md). One status that meets an attach or a close sees sessions with only some voters. The error is on the safe side.

**No fix yet.** The command should ask again before it refuses for that reason. Meanwhile the upgrade check repeats it until it succeeds, so that check no longer shows this bug.
