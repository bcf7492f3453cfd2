# Concurrent tests took each other's ports

Two deployment tests each failed once: `create` got "Address already in use", and a drain found another process on a slot's port.

All test deployments used ephemeral ports of 127.0.0.1. A killed host releases its ports, the kernel can give them to another test, and both then want them. That is the likely cause; the other listener was not identified.

Each deployment now has its own loopback address. No assertion changed, and the product is not affected.

## Other failures under overload

Three test runs and a sweep at once raised the load average to 180, and five tests of planned work failed. Most had taken one `status`, in which hosts missed their 1.7 s.
`scripts/test` now runs about one test per two cores, so that its own starts leave room. No test's limits or workload changed.

One failed with "another `create`, `move` or `upgrade` holds the lock", after an in-process `move` had returned. The lock was released only by closing its file, which a child that another thread has forked keeps open until its `exec`.
That cause was inferred, not reproduced. The lock is now released explicitly.
