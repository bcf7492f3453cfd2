# Time of each command and library call

**Problem.** Every attaching command opens 845 sessions on a full volume, and `status` asks 845 processes. Either could make routine work take seconds.

`scripts/benchmark-commands 2 16384` (small, 39 enclaves) and `scripts/benchmark-commands 64 3000000` (full, 845 enclaves), both filled, on fresh 32-vCPU Zen 5 VMs that ran nothing else.
A range is over three runs or more, and a single figure is one run. The first two columns are from before the changes below. The last is from a VM whose hypervisor withheld 0.4 to 1.6 cores,
where the old build took 0.20 to 0.23 s for `status`, 0.38 to 0.43 s for `read`, 0.90 to 1.0 s for `bench` and 75 s for `upgrade`.

| command | small | full | full, after |
|---|--:|--:|--:|
| `up` | 0.26 s | 1.6 s | |
| `status` | 17 ms | 213-214 ms | 44-61 ms |
| `status --json` | 16-17 ms | 206-217 ms | |
| `read` | 32-36 ms | 352-406 ms | 228-309 ms |
| `write` | 31-34 ms | 354-360 ms | |
| `discard` | 32-38 ms | 330-359 ms | |
| `nbd`: start, one connection, stop | 37-42 ms | 353-443 ms | |
| `bench --seconds 0`: the first, which fills | 0.19 s | 12 s | |
| the same after another `bench` | 77-82 ms | 803-846 ms | 720-826 ms |
| the same with `--verify` | 0.14 s | 6.4 s | |
| the same after another signer | 0.14 s | 6.3 s | |
| `keygen`; `sign` | 6 ms; 30 ms | 6 ms; 36 ms | |
| `upgrade`, no signer connected | 8.2 s | 74 s | 47-50 s |
| `down` | 33 ms | 0.40 s | |
| `create`, 5 hosts on loopback | 0.32 s | 0.87 s | |
| `check-restart` | 9-10 ms | 50-51 ms | |
| `move` of one of the 5 hosts | 2.0 s | 9.9 s | |
| `move --dead` | 0.83 s | 3.7 s | |

The library calls run one at a time, with default options and no CPU affinity (`examples/time_library.rs`). These are medians of 1,000 calls, or as noted.

| call | small | full |
|---|--:|--:|
| `Credential::load` (5) | 9 us | 108 us |
| `attach` (5) | 11 ms | 107 ms |
| `read`: cached; cold | 80 us; 365 us | 83 us; 457 us |
| `write`; `write_if` | 162 us; 143 us | 161 us; 191 us |
| `update`: cached; cold | 185 us; 559 us | 143 us; 627 us |
| `write_batch` of 64 (50) | 1.01 ms | 1.05 ms |
| `discard` (200) | 0.47 ms | 0.54 ms |
| `discard` and `wait_erased` (200) | 1.3 ms | 1.4 ms |
| `encode_metrics` (20) | 7 us | 8 us |
| `close` after a write (5) | 1.7 ms | 5.1 ms |

An earlier round, at a load average of 180 to 240, found a cold `read` of 1.2 ms against 0.52 ms in `bench`, and suspected the signer's CPU affinity. That gap is gone with no affinity.
The likely cause was that a home's members [shared one CPU](polling-and-affinity.md) in the older build. That round also timed `GET /metrics`, at 22 ms and 70 to 78 ms. It asks the same enclaves as `status`, and was not repeated.

## The worst

| finding | change |
|---|---|
| `status` spent 0.17 of its 0.21 s [spreading its requests](latency-during-faults.md), and every attaching command asks for a status first. | The spread protects a signer's cold reads. The host skips it when its first enclave is a voter without a signer. With a signer, nothing changes. |
| `upgrade` is 13 refills of every array in a row. The host slowed each to 5.7 s, to protect commits. | It does not count a planned replacement while no signer is connected. A signer that attaches then meets at most one round of unpaced refills. **With a signer, the pace is unchanged.** |
| What remains of `upgrade` is each member's own pace of 3 s, 13 times. | None. Two members at a time would halve the rounds, but leave one loss of margin. Copying from the old process instead of decoding from ten would move a tenth of the bytes, but needs a new protocol step. Neither was built. |
| `nbd`, `read`, `write` and `discard` parsed the layout and the credential twice. | Once. Not timed by itself. |
| `attach` has grown from 63 to 107 ms. | None. It reads every line, and the cache array now has [twice as many](volume-write-routing.md). |
| The demo took 14.2 s on 2 cores, 8 s of them in the attach timeout of its last step. | That step waits 3 s. The demo takes 10.8 s, and its processes peak at 0.45 GB. |
| The host process had 1.38 GB resident with 845 enclaves. It has two threads per enclave, and mimalloc put their heaps on huge pages. | The host disables huge pages for itself: 363 MB became 92 MB with 221 enclaves. Children inherit that setting, so an enclave enables them again. |
| A `bench` after another signer reads the whole volume first. | None: that is how it refuses to overwrite other data. |

## Release 0.4.0 against 0.3.0

One idle 32-vCPU AMD EPYC VM, filled volumes, one run each. Small is 3 arrays and 70,000 sectors, and large is 48 arrays and 1,050,000. All times are in ms.

| operation | small, 0.3.0 | small | large, 0.3.0 | large |
|---|--:|--:|--:|--:|
| `up` | 465 | 562 | 2,189 | 870 |
| `bench --seconds 0`, which fills | 526 | 472 | 4,976 | 5,277 |
| `status` | 19 | 24 | 114 | 113 |
| `read` (two runs) | 57, 43 | 32, 38 | 283, 266 | 171, 170 |
| `list-lost` | | 95 | | 798 |
| `upgrade`, no signer | 3,032 | 4,433 | | |
| `migrate` | 1,074 | 644 | 17,398 | 8,294 |
| `down` | 170 | 189 | 597 | 702 |
| library: `attach` | 23 | 11 | 113 | 23 |
| `read`: first; repeated | 0.47; 0.28 | 0.21; 0.21 | 0.69; 0.30 | 0.21; 0.20 |
| `update`: first; repeated | 0.65; 0.41 | 0.28; 0.27 | 0.99; 0.44 | 0.27; 0.27 |
| `write`; `write_if` | 0.36; 0.34 | 0.23; 0.23 | 0.34; 0.32 | 0.23; 0.22 |
| `write_batch` of 64 | 0.91 | 0.67 | 0.81 | 0.65 |
| `discard`; with `wait_erased` | 1.06; 2.34 | 0.95; 2.00 | 1.28; 2.46 | 0.84; 1.91 |
| `close` after a write | 1.7 | 2.4 | 9.4 | 5.8 |

A first read now costs what a repeated one does, because the signer loads a volume that fits. The small `upgrade` is 46% slower; its cause was not traced. `write`, `demo` and the large `upgrade` were not timed.

The cause of the slower `upgrade` is the spare address. A host has one, so its home enclave and its cache enclave hand over in turn: 26 steps of 100 to 150 ms, where release 0.3.0 had 13 for all arrays at once.
Each step also waited for a poll of 100 ms, which now starts at 20 ms. On 12 CPUs, with three upgrades per run: 2.8 to 3.3 s for 0.3.0 (two runs), 3.8 to 4.6 s before that change, and 3.8 to 4.2 s after it (two runs). That is within the noise.
A second spare address would be a fifth enclave on a machine, so the steps stay.
