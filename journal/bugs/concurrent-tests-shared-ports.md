# Concurrent tests took each other's ports

Two deployment tests each failed once: `create` got "Address already in use", and a drain found another process on a slot's port.

All test deployments used ephemeral ports of 127.0.0.1. A killed host releases its ports, the kernel can give them to another test, and both then want them. That is the likely cause; the other listener was not identified.

Each deployment now has its own loopback address. No assertion changed, and the product is not affected.
