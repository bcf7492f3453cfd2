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
