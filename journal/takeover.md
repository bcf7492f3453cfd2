# A standby's takeover

## Problem

Each user wrote a loop of `probe` and `attach`. Every turn repeated all handshakes, and a probe calls a signer disconnected as soon as four members lack its session, which is also true of a live signer just after four members have restarted.

## Decisions

| question | options | choice |
|---|---|---|
| How does a standby learn of the exit? | Members push it. The standby asks | It asks the cache array every 10 ms over sessions that stay open. That needs no new message, and works with members of 0.3.0 |
| When is the signer gone? | Four members lack its session. A read quorum does | A read quorum of voters, for 20 ms, so that a signer can redial after a reset |
| A hung signer? | Fence it after a silence | No. A silence does not tell it from a slow one, and `attach` remains for that decision |

## Measurements

`time_takeover`, on 32 vCPUs of AMD EPYC, with 3 million sectors, 64 homes and full lines.

| the killed signer has | kill to the process's exit | kill to the standby's first commit |
|---|---|---|
| its lines and a read cache, three runs | 93, 74, 68 ms | 247, 212, 233 ms |
| the whole volume in small pages, one run | 1.5 s | 1.7 s |

A plain attach took 198 to 252 ms to its first commit. The goals were 100 and 50 ms, and both are missed.

- The kernel frees a process's memory before it closes its sockets, so a loaded signer's death showed 1.5 s late. `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` changed nothing in one run. The bodies are now [in huge pages](preload.md#bodies-in-huge-pages), which cut a takeover with 1 million sectors from 1.3 to 1.6 s to 0.28 to 0.41 s on a busy machine. It was not measured again with 3 million.
- The other 150 ms are the attach, which reads 65,536 labels from 10 members on one thread. It was not timed by phase. A profile on a busy machine put most of that thread's label work in the table's page faults, the write-back queues and the headers' decryption. The first two were reduced, without a separate measurement. A standby could read the labels beforehand, if members could name the lines that have changed since.

## The attach by phase

Timestamps in the volume thread, on 12 vCPUs of a shared AMD EPYC, with 3 million sectors, 64 homes in shared enclaves, and full lines. Each column has the range of three runs, in ms. Each series' first run was slower, with 155 and 71 ms in all.

| phase | before | now |
|---|---|---|
| threads and writers | 2 | 2 to 4 |
| the cache array's handshakes and probe | 5 to 8 | 8 to 11 |
| its seal | 2 | 2 to 4 |
| the labels | 91 to 103 | 15 to 20 |
| queueing the lines for write-back | 9 to 10 | 6 to 9 |
| the first read and commit | 2 to 3 | 2 to 3 |
| **attach to first commit** | **112 to 125** | **41 to 47** |

The homes attach meanwhile. In a profile of the old labels, about 18 ms were the tables' page faults and 14 ms the headers' decryption. The rest handled 655,360 answers, which were 38 MB: 150 ms of a 2 Gbit/s link.

| option | result |
|---|---|
| **Digests from a read quorum, and headers from one member** | 2.6 MB and 2 round trips, instead of 38 MB and 8. Ten equal digests are ten equal answers, so the rule of a read is unchanged. Members answer from the label copies, and no longer check the tags of 41 MB of cells. Anything unusual falls back to the old reads, which keep their retries and proofs |
| Versions from each member instead of digests | Not built. It would tolerate a disagreement, but doubles the bytes, and the signer compares 655,360 numbers |
| Asking for the headers with the digests | Not built. It saves a round trip, but the source may have just died. In the second round it has just answered |
| A standby that reads the labels beforehand | Not built. The main job rewrites its hot lines every 2 s, and a plain attach would gain nothing |
| **Decryption on the sender threads, and the page faults on two threads during the handshakes** | They were measured only together with the scan. By the profile they remove 14 and 18 ms from the volume thread |
| **Growing the descriptor table in one step** | With 845 enclaves, the first commit came after 211 to 304 ms although the labels were read after 30. Each doubling of a table that threads share waits for an RCU grace period. With one step it came after 123 to 226 ms, against 205 to 208 before the scan. The rest is the enclaves' CPU time for 845 handshakes and 65 seals, with a flat profile |

An attach has 12 round trips in sequence: the connection, the handshake and the probe (3), the request with the seal's four phases (5), the labels (2), and an update (2). This is counted, not measured across machines.

Wrong guess: that the labels delayed the literal layout. Its first commit had waited for its home.

An attach that fences a connected signer still checks every label with the old reads first. That signer serves meanwhile.

## Closing the sockets first

With huge pages, a killed signer with 1 million sectors still took 120 ms to exit. The last thread that leaves an address space frees it, and only then drops the descriptors. A C program with 400 MB and 25 threads timed the options, from `SIGKILL` to the peer's end of file, with 12 runs each.

| option | ms | |
|---|---|---|
| none | 57 to 107 | |
| An idle thread with a descriptor table of its own | 50 to 93 | It is never the last to exit |
| That thread, delayed by a long list of robust futexes | under 1 in 3 runs, and 70 to 104 in the others | A race |
| **A process that shares the address space, and outlives the signer** | 0.5 to 1.3 | Chosen |
| Heartbeats | | A silence does not tell a dead signer from a slow one |
| Extra connections in two threads with tables of their own | | Not built. One always closes early, also in an out-of-memory kill, but members would need a second kind of session |

The keeper's risk is that of `vfork`: the signer can write to its stack, and may later drop privileges that the keeper still has. So the keeper installs a seccomp filter or exits. It holds no socket, and the memory lives as long as before.
On 12 vCPUs, with full lines and a read cache, a killed signer now exits in 2 to 3 ms, and its standby commits after 54 to 56 ms. Of those, 20 to 30 are the wait for a redial.

## At full size

On 32 idle vCPUs of AMD EPYC, with 3 million filled sectors and two clusters of each layout. The vCPUs waited 0.7 to 3.6 s for the host per cluster. The earlier figures are those published for this machine, not alternating runs.

| ms | before | now | goal |
|---|---|---|---|
| `bench`, attach to first commit, 10 runs | 167 to 191 | 45 to 54, median 49 | 50 |
| the same with one member per enclave, 10 runs | 212 to 253 | 65 to 90 | 185 |
| `time_takeover` with the whole volume loaded, kill to first commit | | 73, 65 | 100 |
| the same with one member per enclave, one run | | 110 | 100 |

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### The keeper process

The kernel frees a dead process's memory before it closes its sockets. So the first attach to a volume with at least 4,096 cache lines (by default, 32,768 sectors) starts one child, `ramvault-keeper`, which shares the signer's address space. The memory is then freed when the keeper exits, right after the signer.

| question | answer |
|---|---|
| What can it do? | Read one pipe from the signer, and exit. A seccomp filter allows nothing else. It runs no signal handler, and the program's `wait` calls do not see it |
| What does it cost? | `ps` shows the signer's memory for both processes. That memory stays in use for up to 0.4 s after the signer's exit is reported, so a signer that restarts at once on a tight machine may decide not to keep the volume |
| When does it not help? | If both die at once, as in an out-of-memory kill or the kill of a cgroup. There is none before Linux 5.9, where a sandbox refuses `clone` or seccomp, or if the attaching thread has a seccomp filter and `no_new_privs`, because that filter could kill the signer. A filter that is installed after the attach must allow `wait4` |
