# Running the checks side by side

`.ci/run` took 27 minutes on 32 cores. Its four stages, its 44 test binaries and each release's upgrade checks ran in turn, and most process tests wait for timers.

| change | measured once, on a shared machine |
|---|---|
| One binary for the process tests, and `cargo-nextest` | 1,462 tests in 277 s on 14 threads |
| Each upgrade check in namespaces of its own | 159 s, the longest check, for 402 s of checks |
| The stages side by side, with compilers under `nice` | 7 min 55 s from a fresh clone of `fe4a3da`, with the tools installed |

Each stage has its own target directory, because Cargo locks one, and a build would replace the binaries of running tests.
The upgrade checks of `be016f3`, `8da3561` and `3f0c260` went with their protocols.

Path remapping for Rust and C was enough for two builds of the enclave to have one hash, with different source, target and Cargo directories. Different machines were not compared.

The demo still expected a refusal after 4 losses. Its test passed in the development build, and only the packaging stage's release build failed, because a read succeeded. It now kills 7.

Isolated tests shared `/dev/shm`, and their fleets have the same paths, so concurrent tests shared a drain file. One test found its file missing. Each now mounts its own.
