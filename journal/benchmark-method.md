# The benchmarks' rows and settings

Moved from the manual as they stood at `8f5e774b`.

## On one machine

    benchmarks/run                    # the rows of the first table, 3 times in turn
    benchmarks/run update kill        # these rows only
    benchmarks/run write --arrays 2 --sectors 50000 --seconds 2 --rounds 1 --no-valkey

The command builds the release binaries, starts its own clusters, prints each figure of every round beside its target, and
writes `results.json` (every report of every round) and `latency.svg` to `target/benchmarks/`. It needs Python 3.11 with `venv` and, for
Valkey, `valkey-server` and `valkey-cli` built with TLS, `openssl` and `cc` on `PATH`. The full size needs
about 70 GB of memory, and the targets assume 32 otherwise idle cores. A missed target is printed as `MISSED`; the
exit status is non-zero only if a row could not be measured.

Every run starts at an attach, without a warm-up. `update` and `in-memory` run for `--seconds` (60), the faults for 12 s, `rolling` for 40 s,
and the others for `--short-seconds` (10). A fault comes after 2 s, and every sector is verified after it. Each report has
`stolen_cores`, the CPU time that the hypervisor withheld. Above about 0.1, it dominates the p99.

The **steady** p99 is the median of each second's p99 in the last half of `update`.

| Row | Load | Target, besides no error |
|---|---|---|
| `floor` | The generator alone, with a store that answers at once | None. Every other latency includes it |
| `update` | 20,000 updates/s | Half of Valkey's p99 and cores; p99 within 1.5 times the steady one; 9,000 bytes sent per update |
| `in-memory` | The same, while the signer loads and keeps the whole volume | Half of Valkey's p99, and within twice the steady one |
| `uneven` | The traces `moving-hot-set`, `scans` and `cold-bursts` | p99 within 1.5 times the steady one; 5 ms for the bursts |
| `transfer` | 20,000 transfers/s into one wallet | p99 2 ms; balances conserved |
| `failover` | A signer killed at 20,000 updates/s | 50 ms from attach to the first commit; first second within 3 times the steady p99 |
| `kill` | 20,000 updates/s; 3 enclaves of every array killed | Worst second within 3 times the steady p99; no call over 20 ms; full redundancy in 2 s |
| `pause`, `pause-kill` | 3 paused for 3 s; 3 resumed after 1 s while 3 others are killed | The same, with the 2 s counted from the pause's end |
| `rolling` | `ramvault upgrade` replaces every enclave | The same latencies |
| `history` | The signer killed, then 3 enclaves of every array, with one history | No violation |
| `memory` | The servers' resident anonymous memory; Valkey with 3 and 6 replicas | 1.55 times the data |
| `tenfold` | 200,000 updates/s | p99 5 ms |
| `peak` | Closed-loop updates | Three times Valkey's rate |
| `large-enclave` | 20,000 updates/s while 1, then 3 members of one array of `--large-sectors` (4,000,000) refill | 2 GB/s; worst second within twice the median healthy second |

These rows run only if they are named:

| Row | Load | Target |
|---|---|---|
| `write` | 20,000 writes/s | p99 0.5 ms and half of Valkey's; p99.9 2 ms |
| `write-peak` | Closed-loop writes | 600,000/s and twice Valkey without TLS; 25 us of CPU each |
| `cpu` | 20,000 updates/s with polling off | 2 cores for the enclaves |
| `hot-sector` | 50,000 writes/s on one sector | p99 1 ms |
| `cold-reads` | Closed-loop reads, sequential and uniform | 1,000,000/s |
| `lone-read` | One uniform read at a time | p50 within 1.5 times `read-floor`, which sends 13 bare requests and waits for 10 replies |
| `overload` | Bursts to 100,000/s; 2 and 10 times the rate of `peak` | No error in bursts; 90% of the peak as goodput; under 0.1% errors other than `overloaded` |
| `traces` | Every trace pattern | No error |
| `curve` | 5,000 to 600,000/s, ramvault and Valkey | None; the points of `latency.svg` |

`--up-arguments=...` and `--bench-arguments=...` compare settings, and `--binary-directory` compares builds.
`benchmarks/plot_latency.py` draws one plot from several `results.json` files. `scripts/benchmark-refill` is the `large-enclave` row by itself.
`scripts/benchmark-backup scan load in-place total-loss` measures backups and restores on 13 hosts.

### Against another commit

`bench` differs between commits, so this builds one small Tokio client, `time_updates.rs`, against each checkout's library.
Each run starts that checkout's own cluster with its default settings, fills it, attaches again and times 20,000 updates/s.

    git worktree add ../old COMMIT
    benchmarks/compare-commit build ../old && benchmarks/compare-commit build .
    for round in 1 2 3; do for checkout in ../old .; do benchmarks/compare-commit run $checkout 60; done; done

## Valkey

Valkey runs with TLS and without persistence, and each write waits for 3 replicas, so its data also survives 3 failures. It has no
rollback protection. A shard has 3 replicas, its fastest layout, except in the fault rows. There it has 6, so that `WAIT 3` need not block.
One machine has 8 shards. `valkey-load` uses the generator, the 4,096-byte values and the report of `bench`.

| Topic | What `valkey-load` does |
|---|---|
| An update | `GET`, a check of all bytes and of freshness, then a `SET` that is conditional on the value read, and `WAIT 3`. Updates of one key run one at a time. It caches no values, whereas a ramvault signer reads only cold sectors |
| The condition | A script that compares the first 24 bytes. `SET ... IFEQ` would send the old value too |
| Pipelining | Each shard has 4 connections for reads and 4 for writes (`--connections`). Each sends up to 64 queued commands and one `WAIT` at a time |
| Threads | 4 Tokio workers (`--workers`). With one per core, as ramvault is measured, an update takes half as long again |
| Sockets | `TCP_NODELAY`, which a preloaded library also forces on Valkey's replication sockets |
| Keys | 300,000 (`--keys`), because Valkey needs over 4 times its data in memory. The hot set is still 1% of 3,000,000 (`--sectors`) |
| A failed replica | An operation fails after 5 s. The `kill`, `pause` and `pause-kill` rows hit 3 replicas of each shard, and `rolling` restarts one of each shard at a time |
| A failed primary | No replica is promoted. The client reconnects every 100 ms. A primary that restarts is empty and empties its replicas, which counts as wrong answers |

## The network's floor

`network-floor` sends rounds of bare messages, one to each server, and prints the latency of each link and of the 10th reply (`quorum`).
Its defaults are a signer's traffic at 20,000 updates/s: 1,000 rounds/s, with 13,000 bytes to each server and 1,000 back.
A round is one round trip, whereas an update of a cold sector takes two. A round without a quorum counts as 5 s.

    network-floor serve 0.0.0.0:7300                                              # on each storage machine
    network-floor measure HOST:7300...                                            # the load
    network-floor measure --rate 200 --request-bytes 64 --reply-bytes 64 HOST:7300...   # the idle round trip

## Across machines

These steps compare ramvault, Valkey and the floor on 13 storage machines, `s1` to `s13`, and one signer machine. A network's quality
drifts, so the three alternate. Valkey and the floor have no authentication: use a private network.

1. Deploy ramvault with one host on each storage machine, and create a volume with `--arrays 64 --sectors 3000000`.
2. Run `cargo build --release` and `benchmarks/valkey_cluster.py certificate valkey.pem`. Copy the checkout, with both results, to every machine.
3. In that directory on every machine, with `valkey-server` and `valkey-cli` on `PATH`:

   ```sh
   PATH=$PWD/target/release:$PATH
   hosts=$(seq -s, -f 's%g' 13)
   valkey="--hosts $hosts --shards 13 --certificate valkey.pem"
   ```

4. On each storage machine. Each gets one primary and three replicas; with fewer shards, the primaries limit the rate:

   ```sh
   network-floor serve 0.0.0.0:7300 &
   benchmarks/valkey_cluster.py serve $valkey --name "$(hostname)" &
   ```

5. On the signer machine, with the deployment's directory in `cluster`:

   ```sh
   load="valkey-load --connections 2 --certificate valkey.pem --primaries $(benchmarks/valkey_cluster.py wait $valkey)"
   $load --fill --seconds 0
   ramvault bench --dir cluster --seconds 0
   for round in 1 2 3; do
     ramvault bench --dir cluster --seconds 60 --json
     $load --seconds 60
     network-floor measure --seconds 60 $(seq -f 's%g:7300' 13)
   done | jq -c 'del(.seconds)'
   ```

6. For three failures, run one of the three commands at a time, `bench` with `--verify`. 20 s into it, run its line below on `s2`, `s6` and `s10`
   at once. Serve Valkey with `--replicas 6` in `$valkey`. It keeps its primaries, which is its best case.

   | Run | Command | What follows |
   |---|---|---|
   | ramvault | `pkill -KILL ramvault-enclav` | The hosts restart the enclaves empty. Wait for `ramvault status` to succeed before the next run |
   | Valkey | `pkill -USR1 -f valkey_cluster.py` | `serve` kills the replicas and restarts them empty. Wait with `valkey_cluster.py wait` |
   | the floor | `pkill -KILL network-floor` | The other 10 complete the rounds. Start the three servers again |

   For a pause, send `-STOP` and then `-CONT` to `ramvault-enclav`, `valkey-server` or `network-floor` instead. For a partition, drop the three machines' packets with a firewall rule.
   Both also stop three of Valkey's primaries. Add `--history /dev/shm/history` to each `bench` to check the runs' history.
