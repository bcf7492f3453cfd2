# Keeping a signer's memory off the disk

A [crash wrote private keys to a core file](bugs/signer-core-file-had-private-keys.md), and nothing kept them out of swap. The fix had to cover a program that only links the library, and add nothing to an operation.

| option | why not, or why |
|---|---|
| `madvise` and `mlock` for each buffer | Two system calls per sector, on the commit path |
| A locked pool for sectors, excluded from dumps | It misses stacks, cipher states, NBD's payloads and the caller's parsed key. The default read cache is 192 MiB, and the usual lock limit 8 MiB |
| A call in each `main` | A user's program stays unprotected by default |
| **The whole process, wherever a credential appears** | Chosen. A few system calls per load and per attach, and the enclave's code serves both |

Only the last was built.

**A finite `RLIMIT_MEMLOCK`.** After `mlockall(MCL_FUTURE)`, an allocation above the limit aborts the process. An enclave knows its size, but a user's heap has no bound, so a signer locks only if the limit is not enforced.
Reading `CAP_IPC_LOCK` would be wrong in a user namespace, where the kernel ignores it. So the signer maps as many untouched bytes as the limit, and `mlockall` itself decides.

**If locking fails.** Without swap nothing is lost. With swap the library has no log for a warning, so the attach fails, as a deployment's host does. A probe fails too, so a standby learns of it before a failover.
A cluster on loopback addresses is exempt, or the README's first commands would fail for most desktop users.

**Not tested with real swap.** The tests check the mappings' lock flags, and substitute `/proc/swaps` in a mount namespace.
