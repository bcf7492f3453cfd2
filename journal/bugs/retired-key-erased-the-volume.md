# A retired control key erased the volume

Found by a model tester of the operator's tools. A proxy delayed the last byte of a `down --force` until 20 s after `rotate-key` had succeeded on every host, and the hosts obeyed it.

A host checked the key before it waited up to 120 s for the envelope, in both control protocols. It now checks again after the envelope. A request that arrived whole before the rotation can still finish after it.

Cost: a request that overlaps a rotation fails. The test is `a_request_that_completes_after_the_rotation_of_its_key_is_refused`.
