# Time of each command and library call

**Problem.** Every attaching command opens 845 sessions on a full volume, and `status` asks 845 processes. Either could make routine work take seconds.

Release build of `920d01c`, on a 32-vCPU VM that other work kept busy (load average 180 to 240), so these are upper bounds. Small is 2 home arrays and 16,384 sectors (39 enclaves).
Full is 64 and 3,000,000 (845 enclaves), filled. A range is over three runs, and a single figure is one run. Times include starting a shell.

| command | small | full |
|---|--:|--:|
| `up` | 0.18 s | 1.4 s |
| `status` | 16-19 ms | 55-61 ms |
| `status --json` | 12-15 ms | 61-63 ms |
| `check-restart` | 15-20 ms | 54-60 ms |
| `GET /metrics` | 22-23 ms | 70-78 ms |
| `read` | 28-37 ms | 184-209 ms |
| `write` | 28-34 ms | 201-231 ms |
| `discard` | 36-41 ms | 184-209 ms |
| `nbd`: start, one connection, stop | 32-40 ms | 153-162 ms |
| `bench --seconds 0`: the first, which fills | 0.22 s | 19.7 s |
| the same after another `bench` | 59-68 ms | 321-366 ms |
| the same with `--verify` | 0.15 s | 8.5 s |
| `sign` | 45 ms | 43 ms |
| `upgrade` (`281fe0b`) | 9.1 s | 63 s |
| `down` (small: `281fe0b`) | 88 ms | 0.70 s |

On 5 to 7 hosts on loopback with 39 enclaves (`9bc0374`), `create` took 0.4 to 1.1 s, `move --dead` of 8 slots 0.7 s, and a rolling `move` 1.2 s. They were not timed on the full volume.

The library calls ran one at a time from a Tokio program with default options and no CPU affinity, on the library of `f5708ab`. These are medians of 200 calls, or as noted.

| call | small | full |
|---|--:|--:|
| `Credential::load` (5) | 8 us | 62 us |
| `attach` (3) | 16 ms | 63 ms |
| `read`: cached; cold | 74 us; 1.19 ms | 96 us; 1.20 ms |
| `write`; `write_if` | 137 us; 134 us | 164 us; 161 us |
| `update`: cached; cold | 154 us; 1.32 ms | 160 us; 1.78 ms |
| `write_batch` of 64 (50) | 1.20 ms | 1.18 ms |
| `discard` | 0.46 ms | 1.45 ms |
| `discard` and `wait_erased` (20) | 1.1 ms | 4.0 ms |
| `encode_metrics` (20) | 7 us | 8 us |
| `close` (1) | 29 ms | 7 ms |

Not explained: `bench --op read --distribution uniform --rate 0 --depth 1` gives 0.52 ms for a cold read (`effdb6e`, 16 arrays). It sets CPU affinity and has a newer library; neither difference was isolated.

`status`, `check-restart`, `/metrics` and every command that attaches have since become up to 0.17 s slower on the full volume, [on purpose](latency-during-faults.md).

## The worst

| finding | change |
|---|---|
| The demo took 14.2 s on 2 cores, 8 s of them in the attach timeout of its last step. | That step waits 3 s. The demo takes 10.8 s, and its processes peak at 0.45 GB. |
| The host process had 1.38 GB resident with 845 enclaves. It has two threads per enclave, and mimalloc put their heaps on huge pages. | The host disables huge pages for itself: 363 MB became 92 MB with 221 enclaves. Children inherit that setting, so an enclave enables them again. |
| `upgrade` is 13 refills in a row, each paced to protect commits. | None. |
| A `bench` after another signer reads the whole volume first (25 s on `281fe0b`). | None: that is how it refuses to overwrite other data. |
