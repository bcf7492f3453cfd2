# A host obeyed a request that had waited through the rotation of its key

Argued by a model tester of the runbooks. The host checked the key when the request had arrived. The request could then wait for an upload or for the lock of changes, and took effect after `rotate-key` had returned.

The host now checks the key again once it holds that lock. The test is `a_request_that_waits_for_the_lock_during_the_rotation_of_its_key_is_refused`.

The same tester suspected that `RecordMigration` could mark the wrong volume. It cannot from a stale directory, because the envelope names the volume (`migrate_in_the_directory_of_an_erased_volume_does_not_mark_the_running_one`).
A host that got its first layout while it handled that request could have marked it, which would only have made `down` refuse. The handler now compares the volume itself; no test covers that order.
