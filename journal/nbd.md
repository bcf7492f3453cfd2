# NBD server

Targets: 150,000 random 4 KiB writes/s and 1 GB/s sequential. Every figure here is from a 32-vCPU AMD EPYC VM that builds and
other clusters kept busy, in runs of 1 to 3 s. Only differences that repeated are treated as real.

## Design

| decision | alternative | why |
|---|---|---|
| Reply after the commit; flush is free | Buffer writes until a flush | A buffer needs a shared cache for several connections, and reports a refusal late. A commit is one round trip |
| Simple replies | Structured replies and block status | They would send holes compactly, but the volume must read a sector to know that it is a hole. No tested client needs them |
| A memory budget per connection | One shared budget | A client that stops reading its replies would keep a shared budget and block every other |
| `fchmod` before `bind`, check the mode, then `listen` | `umask`; `chmod` after `bind`; a private directory and a rename | The umask is process-wide, `chmod` follows a path that can change, and a directory shortens the 107-byte path |
| Trim zeroes partial sectors too | Round inward, as the specification allows | One code path with write-zeroes, and trimmed data never reads back |

## The server's share

To separate the server from the volume, a throwaway store completed every operation from another thread every 100 us, and did
nothing else. Three alternating runs each; CPU is that of the server's threads, per 4 KiB.

| workload, connections x depth | a task per request | one task per connection |
|---|---|---|
| random 4 KiB writes, 4 x 256 | 138,000-161,000/s, 10.9-11.7 us | 168,000-203,000/s, 6.9-7.6 us |
| random 4 KiB writes, 1 x 128 | 51,000-69,000/s, 14.1-16.2 us | 52,000-56,000/s, 10.3-11.4 us |
| 1 MiB writes, 4 x 8 | 2.4-2.8 GB/s | 1.9-2.3 GB/s |
| 1 MiB writes, 1 x 16 | 1.0-1.2 GB/s | 1.0-1.1 GB/s |
| 1 MiB reads, 1 x 16 | 1.0-1.1 GB/s | 0.76-0.86 GB/s |

The first version spawned a task per request and one for replies. Its profile was led by context switches. Running a connection in
one task saves a third of the CPU on small requests, and was chosen because that target is the harder one. It costs about a fifth
on long ones, although requests over 64 KiB still get their own task. A read's buffer has since moved into that task, which was not
measured by itself. Later runs of the chosen version gave 174,000-275,000 writes/s and 2.7-3.1 GB/s on four connections.

A 2 MiB `SO_SNDBUF` was expected to help long reads. It did not (196,000-200,000 sectors/s against 190,000-209,000), and was removed.

## Where the rest goes

CPU per sector on real clusters with a cache array, default options, sectors already written once:

| homes | workload | sectors/s | server's threads | library's threads | enclaves |
|---|---|---|---|---|---|
| 64 | 1 MiB writes, 4 x 8 | 67,000 | 16 us | 54 us | 108 us |
| 64 | random 4 KiB writes, 4 x 256 | 31,000 | 29 us | 105 us | 233 us |
| 8 | 1 MiB writes, 4 x 8 | 52,000 | 13 us | 38 us | 73 us |
| 8 | random 4 KiB writes, 4 x 256 | 38,000 | 26 us | 57 us | 109 us |
| 2 | 1 MiB writes, 4 x 8 | 85,000 | 17 us | 23 us | 45 us |
| 2 | random 4 KiB writes, 4 x 256 | 67,000 | 27 us | 29 us | 61 us |

The server's threads also run `Volume::write`, which accounts for the 10 to 15 us above the empty store: its profile is led by
`malloc`, `free`, the sector table and context switches. The server's own code is 2 to 12% of the total. The cost grows with the
number of homes, because the same open writes make smaller entries and each entry wakes 13 processes.

Library options did not help beyond the noise, so the server keeps the defaults: `max_open_entries` of 1 or 2 at the homes,
`AlwaysDirect` routing, and `omit_spares`. Turning the read cache off saved 2 to 5 us per sequentially written sector, but a
sub-sector write would then need a read from its home every time.
