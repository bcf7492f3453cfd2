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

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Huge pages

The library keeps sector bodies in transparent huge pages, whatever your global allocator. Set `/sys/kernel/mm/transparent_hugepage/enabled` to `madvise` or `always`, and check `AnonHugePages` in `/proc/PID/smaps_rollup`. The kernel frees a dead signer's memory in 0.12 s per million sectors with them, and in 0.5 s or more without.

A process keeps up to 64 MiB of wiped bodies for reuse, and up to 160 MiB that it has faulted in advance, also after `close`. Further free memory returns to the system; under `mlockall`, Linux before 5.18 gets back only whole blocks of 32 MiB.

### Core files and swap

Loading or creating a `Credential`, and each attach or probe, protects the whole process, so your own copies of a key are covered too. No operation pays for it.

| against | what the library does | what changes for the program |
|---|---|---|
| core files | Makes the process non-dumpable, and sets its soft `RLIMIT_CORE` to 0 | A debugger or profiler needs `CAP_SYS_PTRACE`. Child processes inherit the limit |
| swap | Locks every page when it is first touched, if `RLIMIT_MEMLOCK` is unlimited (`LimitMEMLOCK=infinity`) or the process has `CAP_IPC_LOCK` | Touched pages of mapped files stay resident, and the allocator returns less memory. Drop `CAP_IPC_LOCK` before loading the credential or never: afterwards, allocations above the limit fail |

Under a finite limit nothing is locked. While the machine has swap, attach and probe then fail with `InvalidConfiguration`, unless every member has a loopback address, as under `ramvault up`.
Set `RAMVAULT_ALLOW_SWAP=1` if the swap is encrypted, or disabled for the signer's cgroup. The commands and the example signer follow the same rules. Hibernation writes locked memory too, so disable it.
