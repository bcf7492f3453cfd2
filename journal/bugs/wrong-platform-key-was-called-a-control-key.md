# A wrong platform key was reported as "different control keys"

**Found by** a model tester of upgrades and planned work.

**How it showed.** A host had another deployment's `platform.key`, and the error sent the operator to the control keys.

**Cause.** A failed check of the host's signature shared the error of a failed handshake with a preshared key.

**Fix.** The error names `keys/platform.key`, and the control keys only for release 0.1.0, whose handshake uses them.

**Test.** `requests_without_the_control_key_or_for_another_volume_change_nothing`.
