# The faults and checks of the test tools

Moved from the manual as they stood at `8f5e774b`, with the runs made until then.

## Faults

Faults come in rounds. A round has at most one fault per placement group, may add a signer fault and frame faults, and ends when its
arrays are healthy again. Every sixth round has only one of the last three faults, which leave a copy of every sector.
No other fault takes more than 3 slots of an array down, so no sector may be lost. A fault of a shared enclave is one in each of its arrays. `--members-per-enclave 1` makes every array a group.

| `--faults` | what happens |
|---|---|
| `kill` | SIGKILL for 3 members, up to 500 ms apart, and for the first one again while it joins or refills |
| `pause` | SIGSTOP for 3 members, for up to 2.5 s |
| `partition` | frames from one random set of parties to another are dropped or held, for up to 1.5 s. The sets may be large enough to stop the array |
| `disconnect` | every connection of an array is closed |
| `delay-then-kill` | the traffic of 3 members is held, 3 others are killed, and the held frames are lost |
| `clone` | a second enclave starts for a slot, some dialers are led to it, and up to 3 members are killed, the original first |
| `replace` | a member is paused and replaced, then resumed with the signer led back to it |
| `corrupt-shards` | up to 200 cells of 3 members get a flipped bit, a changed version, another sector's cell, or their own old cell with its old tag. The fault lasts until all are repaired. The scrub period is 1 s per 25,000 sectors, and at least 3 s |
| `host-failure` | the same 3 slots of every array are killed or paused |
| `frame-faults` | on every link, 5% each of frames are dropped, delayed, replayed and reordered, and 1% tampered with, for up to 4 s |
| `signer-crash` | SIGKILL for the signer, often after its last writes have reached only 4 members. Its successor starts at once, or after 1 s, or is killed during its attach |
| `signer-fork` | a second signer attaches while the first runs, is paused or is partitioned, and both get operations |
| `cache-loss` | up to 3 members of the cache array are cut off, and then 4 to 6 others are killed. The array must recover by itself, and the signer must restore the lines that lack shards |
| `home-loss` | a signer with `keep_volume_in_memory` takes over, 4 to 6 members of a home are killed, and `recover` follows. That signer must restore the home. Skipped above 262,144 sectors |
| `hidden-members` | the signer and 4 to 6 members of the cache array are paused, `recover` replaces those members, and a second signer attaches and writes. The first then resumes, reaches only the old members, and gets operations |

With `--backups`, every signer also runs the backup loop, with an increment every 100 ms, and a `restore` follows the second round and then every third.
The signer is killed, `export` adds an increment, and 4 to 6 members of a home are killed, or hidden and later shown to clients again. After `recover`, `restore` first gets a copy of the backups
from which the host has withheld the newest ones, and sometimes withheld or replayed another. Then it gets the whole ones, and must leave no sector lost.

Enclaves are non-dumpable, so `corrupt-shards` and the memory tests need root or `CAP_SYS_PTRACE`. Without it they are
skipped with a message. With `CI=true`, a skipped test fails.

## The proxy

Each slot's advertised address is a listener of the proxy, so signer and peer links both pass through it. It holds no key:
it sees frame boundaries, and the dialer's slot in the cleartext preamble. `ramvault up --hostile drop=0.05,tamper=0.01`
puts it in front of an ordinary local cluster. Each probability applies to every frame, handshakes included.

| name | effect on a frame |
|---|---|
| `drop` | never delivered |
| `delay` | delivered 1 to 50 ms late, and later frames pass it |
| `replay` | delivered again 1 ms to 2 s later |
| `reorder` | delivered after the next frame, or after 5 ms |
| `tamper` | one bit of its body is inverted |

The proxy buffers up to 4 MiB per direction and then stops reading. With the supervisor it needs 22 file descriptors per
enclave, about 18,000 for 64 arrays with `--members-per-enclave 1`; `chaos` refuses to start if `ulimit -Hn` is lower.

## Workload and checks

Signers are separate processes that use only the public library. The `chaos` process records each call before a signer
sees it, so a killed signer's open operations are in the history with an unknown outcome.

`--rate` counts updates, which increment a wallet's spend count. For every 5 updates there is one other operation: a read,
a write, a discard, a read with `write_if`, a transfer between two wallets through `write_batch`, or an audit of 4 wallets.
90% of operations go to 1% of the sectors. At the end a fresh signer, which has nothing cached, reads every touched sector.

| violation | meaning |
|---|---|
| `NotLinearizable` | `porcupine-rs` rejects a sector's history: a stale read, a lost write, the effect of a refused write, or an orphan that appears after a later signer has accessed the sector |
| `CorruptContent` | a read is not one whole written value. All 4,096 bytes derive from the run, the sector and the write |
| `DoubleSpend` | two acknowledged spends used one spend count |
| `FencedSignerServed` | a signer succeeded in an operation that it got after a successor had attached |
| `DuplicateEpoch` | two signers attached with one epoch |
| `BalanceNotConserved` | the balances of an audit do not sum to zero, so a batch was not atomic |
| `ReportedLost`, `ReportedCorrupt` | a call ended with `Error::Lost` or `Error::Corrupt`, although no fault exceeds the limit |
| `WrongBackup` | backups that a restore accepts lack an acknowledged write below their version, have one above it, or have a part of a transfer |
| `NoProgress` | 90 s after a fault, an array is degraded or damaged, an attach fails, a sector is unreadable or the signer still refuses an operation. A changed cell also gets two passes of the scrub |
| `UnexpectedExit` | a signer exited by itself, or a slot had more exits than kills. The slot of a `clone` is exempt during that fault |

Other errors during a fault are counted. After each round, the failed reads, writes, discards and updates of up to 1,024 sectors are repeated on the running signer until they succeed.
The checker runs during the load and forgets what it has checked, so
it needs 56 bytes per sector however long the run is. It orders each sector's operations by version, and so also rejects
versions that do not grow. `crates/ramvault-harness/src/history/tests.rs` shows that it rejects each kind of bad history.

Latency in the report is that of successful updates, from their scheduled start, and includes the proxy and two pipes. Use
`ramvault bench` to measure the system itself.

## Operations

```sh
ramvault chaos --operations --seconds 1800 --dir run
ramvault chaos --operations drain,upgrade,domain-power-loss --arrays 1 --rate 300
```

`--operations` tests the hosts and the operator's commands, under the same workload and checks. It needs root, `iproute2` and `nftables`, and runs in private
network, mount and PID namespaces, so it changes nothing on the machine and leaves no process behind.

It starts 16 hosts in 8 failure domains. Each host has its own network namespace on a bridge, its own boot id and a 256 MiB tmpfs. Three operators each have a copy of the cluster directory.
A round starts 2 to 4 commands, up to 4 faults of daemons and usually one fault of a domain, all within 6 s. A third of the commands get SIGKILL. A fault lasts up to 15 s. Commands use their default margins. The grace period is 2 s, so many faults start standbys.
`--large-domains` starts 18 hosts in 6 domains instead, so each array has a domain with 3 members. `upgrade` and `move` then get `--margin 2`, and `assign-standbys` runs once after a round that leaves an array fewer standbys than destroyed slots.
`--three-zones` starts 18 hosts in 3 domains, with arrays of 10+5. No command gets `--margin`, and no domain is destroyed.

| step | what happens |
|---|---|
| `upgrade` | `upgrade` to the next release |
| `move` | `move --from HOST` |
| `move-dead` | `move --dead` for a destroyed host or one with a fault, also if only its daemon is silent |
| `restart-host` | `restart-host HOST` |
| `drain` | `restart-host HOST --drain`, and a reboot if that succeeds |
| `rotate-key` | `rotate-key`. After the round, an interrupted rotation is repeated, and the other operators get the new key |
| `assign-standbys` | `assign-standbys` |
| `daemon-pause`, `daemon-kill` | SIGSTOP or SIGKILL for one daemon. Its enclaves keep running. After a kill, a third of the daemons find their first state file, and a third a flipped bit in it |
| `daemon-partition` | one host's control port is cut off from the operators, from the other hosts or from both |
| `disk-full` | one host's disk has no free space |
| `domain-power-loss` | the daemons and enclaves of both hosts of a domain are killed, and the hosts boot later |
| `domain-partition` | all packets to both hosts of a domain are dropped |
| `domain-long-partition` | for longer than the grace period, all packets to a domain are dropped, or the connections to it, or those from it |
| `domain-destruction` | both hosts of a domain lose their power, and stay off in later rounds. They are reinstalled when the next domain is destroyed |
| `file-damage` | in each round, a daemon restarts with a flipped bit in its builds and in its files of state, votes, standbys and enclaves |
| `signer-crash`, `signer-fork` | in each round, the signer is killed, or a second one attaches while it runs or is paused |
| `down` | in each round, `down --yes` under the signer, which must fail and keep the credential |
| `other-volume` | in each round, `create --hosts-from`, and then a write or `down`. One of the commands may be killed. After the round, an acknowledged write must be there, and `down` must remove the volume |
| `migrate` | in a last round, `migrate --force` to a local volume is killed up to 12 times, each time later. Then it and `down` must succeed, and the final read uses the new volume |

A command may refuse or fail during a round. These are `NoProgress` violations:

- The cluster has not converged 120 s after a round, without any further command. All live hosts must have one layout generation and run exactly the enclaves and releases that it lists.
  Exactly the slots of destroyed hosts must occupy standbys, no domain may have more than 3 members and standbys of an array, and all members must vote with no damaged sector.
- Before the round's domain fault, an array has two slots vacant or refilling at once, so it could not lose a domain.
- A daemon exits by itself, or a command crashes or runs for 10 minutes.
- A command fails at the end of the run, when each runs once without faults.

A voter that exits although it was not killed, swapped or named by a command is an `UnexpectedExit`. The evidence is a refill or a crash in the hosts' logs, or a new process id without a possible swap.
An upgrade, a power loss, a `move` or a drain explains only the exits of the voters that it affects, and no crash.

Every sector is written first and read back last. `--dir`, which must be empty, keeps `steps.log` with each step and its outcome, the hosts' logs, and `status.json` if the cluster did not converge.

Commit `b7a330c` passes `--operations --seed 9402 --sectors 8192 --rate 200 --seconds 1800`, with 1,312 faults and 407,000 successful operations.
A development build of 0.3.0 passes `--operations --large-domains --seed 9102 --sectors 8192 --rate 300 --seconds 600`, with 452 steps.

## Real-process tests

`cargo test -p ramvault-cli --test cli hostile_host` runs a quick share of each schedule in about 2 minutes on 2 cores. Add
`-- --ignored --nocapture` for the full sizes. The figures are single runs on a shared 32-vCPU Zen 5 VM, through the proxy.

| schedule | module | result |
|---|---|---|
| 3 members delayed, a write acknowledged, 3 others killed | `membership` | read back, from a home and from the cache array |
| all 13 replaced and kept alive | `membership` | no read, commit or attach, for an old signer or a new one |
| 3 members paused while 4 times the spare limit is written, and then a fourth killed | `membership` | writes pause and reads continue; the three keep their slots, and every write commits once they resume |
| 5% frame faults and 1% tampering at 20,000 updates/s for 20 s | `load` | no failed update, p99 20 ms, no new handshake in 1.9 million frames |
| 10,000 writes/s on 1 and on 8 sectors, with a member paused | `load` | at most 1 spare per sector and 24 provisional writes; longest gap between commits 38 ms |
| 2 more restarts at 13 points of a refill, at 20,000 updates/s | `load` | no failed update, and every sector verified |
| a signer killed with 5,000 writes open | `orphans` | no provisional entry after 1.1 s, with no successor |
| 1,000 such crashes | `orphans` | a member has 8.5 MB at rest before them and 8.2 MB after; the peak is 14.7 MB |
| memory scan after `wait_erased`, and after a rollback | `erasure` | finds the shards before, and no 16-byte fragment of any after |
| flipped bits, changed versions, swapped and old cells on 3 members | `integrity` | never returned; repaired by a read and by the scrub; changes on 2 members are not copied by a refill |
| old or zeroed cells on all 13 members | `integrity` | reads of those sectors fail as corrupt, and an overwrite heals them |
| one undecodable sector | `integrity` | refills and seals finish, only its reads fail, and an overwrite heals it |

## A full-size run

    ramvault chaos --arrays 64 --sectors 3000000 --fill --rate 20000 --seconds 1800

It takes 31 minutes, about 25 GB and 17 cores. Without `--fill`, first touches of the tables slow the first seconds, and refills have little to move.
Commit `0b32366` ran a smaller size for 30 minutes, on 32 AMD EPYC vCPUs with a load average of 50 to 160:

    ramvault chaos --seed 109 --arrays 8 --sectors 400000 --fill --rate 4000 --seconds 1800

| measure | result |
|---|---|
| Violations | none in 7.6 million successful operations; all 400,000 sectors read back |
| Faults | 1,386 |
| Frames | 80 million, of which 917,000 dropped, 437,000 delayed, 438,000 replayed, 400,000 reordered and 87,000 altered |
| Updates | 6.36 million committed, which is 88% of those scheduled. The others were not sent, were refused, or had an unknown outcome |
| Latency | p50 9.5 ms, p99 2.9 s |

## What a seed draws

| choice | values |
|---|---|
| level (`--level`) | one array; or a volume of 1 to 3 homes, with 2 to 6 lines |
| fault limit (`--limit`) | `parity`: at most `loss_tolerance` slots of an array are down; `majority`: a majority stays up; `unlimited` |
| geometry | 5 to 15 slots, with and without spares, including 10+3 homes beside a 7+6 cache array, with shards of 32 to 160 bytes; a few runs have 4 KiB shards, so that catch-up and resends span messages |
| tuning | both refill modes, every margin of spares, small windows, tails and spare limits, short timeouts, every write routing |
| protocol versions | some or all founders, and some signers, have only sessions of version 5. They run the current code, and lose the later messages and fields |
| caps | each cap of the member, the writer and the volume, at its production value or small enough to reach |
| workload | writes, batches, discards, reads, confirmations and `WaitStable`; on a volume also updates, conditional writes, transfers between accounts and `wait_erased` |
| fault mix | a random subset of the faults below, with random weights. Some seeds spend all faults on competing ballots, or on competing signers |

| target | faults |
|---|---|
| messages | drop, delay, replay and reorder, at rates per kind of message; one-way partitions; holding or dropping chosen kinds between chosen nodes |
| clocks | a process's clock stops, or jumps forward |
| members | kill, restart, a long outage, a request to leave, a clone for a live slot that only some nodes see, a replaced member kept running, a rolling upgrade with `min_release`, a joiner with a retired release |
| losses | more than `loss_tolerance` members at once, up to one more than leaves a majority: crashed, declared dead, rebooted, or hidden with some signers and perhaps returned later. `recover` orders that reach some members, omit a member or are replayed |
| memory | a flipped bit in a header or in a table, spare or provisional cell, also flipped back; a wrong shard with a valid tag; swapped cells; old or zeroed cells in tables and logs; a whole damaged table; one sector corrupted on any number of members |
| signers | crash, fork, standbys (which must take over from a dead owner, and never from a live one), one array's writer cut off or kept from learning that it is fenced, false connection hints |

## What is checked

An oracle rebuilds each array's committed log by decoding and decrypting what the writers send. After every step it inspects the node that took the step.

| invariant | check |
|---|---|
| agreement | One record per segment, with the promises and the accepts of a majority. No record rolls back a committed entry, lists a key twice or lists a retired release. |
| membership | No record removes a live member without a swap, a `Join` or its own leave. An undamaged voter serves catch-up. |
| majority seal | A new record with fewer promises than a read quorum raises `majority_segment` and changes only members. Each member that it removes is named by an unexpired order of that segment or, without spares, by a host that claims its exit. No member has protocol version 5. |
| freshness | A read returns a committed value at least as new as the newest one at its submission. An entry is a whole prefix of its writer's open writes. A voter's table is as new as its `applied`. |
| fencing | No command or operation succeeds that began after a successor attached. |
| integrity | Every cell with a valid tag has exactly the bytes that the writer encoded. |
| durability | Each sector's newest version stays decodable after the worst choice of further losses up to `loss_tolerance`. |
| survival | After more losses, a version that the remaining voters could decode then stays decodable, and never reads as `Corrupt`. Every header stays readable, unless a node has protocol version 5. A volume refuses a sector only if its last write was undecodable, is no tombstone, and was not acknowledged by the same signer as a line or with `keep_volume_in_memory`. A signer of version 5 may fail to attach beside a lost line. An owner does not end while every array has a majority. |
| erasure | No member of the newest record holds a shard that a version at or below `stable` replaces, buffers and damaged cells included. No candidate does below its own `applied`. |
| bounds | At most one spare per sector, and at most `MAX_WINDOW` provisional writes. No timer spins. |
| volume linearizability | Versions agree with real time across signers, a refused write never takes effect, batches are whole, nothing commits between a conditional write and its expected version, and the balances keep their sum. |
| snapshot | A scan has each sector's last committed write below the snapshot's version, once, and an increment omits no change. It has no value that its signer has erased. In half of the volume runs, any subset of all old values is offered as a backup, and none may be restored over a newer one. |
| progress | After the faults stop, every operation finishes, in 40% of the seeds first with up to `loss_tolerance` slots left dead. Those get standbys only while a member is at its spare limit, and in an array run only once every sector has been read. Each array then returns to full redundancy, with no spare, orphan or damage, within 30 virtual seconds. No call to a volume with a timeout above 1 s then times out, except a `wait_erased` behind a dead candidate's delayed `Prefill`. An array's read is refused only during a seal, and succeeds within 5 s. |
| loss report | An array regains a majority, or too many of its slots are dead, vacant or report a blocked refill. No such refill finishes in its segment. After a writer has reported `Lost`, no majority votes, unless the host has claimed the death of a live member. |

Faults count per sector: a slot that is dead, refilling, asked to leave or contested by a blank enclave, and a slot with a corrupt cell of that sector. One that a swap gives to a candidate does not count.
A sector with corrupt cells may read as `Corrupt` once it has had more than `loss_tolerance` faults, and its versions sent by then are exempt from durability. Every array that keeps a majority must still return to rest, before any final outage. It gets `recover` only if it has spares, or a member died unseen. The final operations overwrite each lost sector, and are omitted only on a volume that also had corrupt cells, or lost a line that may lack its header. A run that exceeds its `--limit` fails.

A sweep prints how often it reached each rare path: rollbacks, roll-forwards, adopted records, installs across segments, skips in catch-up and refill,
answers from replaced members, majority seals, hidden members, refused orders, undecodable versions, every other counter of a member, and each cap. An unrestricted sweep of at least 5,000 seeds fails if one is zero.

## The hosts

`ramvault simulate --hosts` runs the production `Controller` and `HostAgent` with real members, on 4 to about 40 machines with placement groups of 4+1 to 10+5, which several volumes share. `cargo test` runs 1,000 seeds.
The supervisor and the operator's commands are models, and each is tested on real processes instead.

| | |
|---|---|
| faults | power cuts of machines and domains, isolated machines, isolated domains that then reboot, crashed and paused enclaves, stopped daemons, drains, restored files, cut and slow links between daemons, forged orders, and new layouts that reach only some hosts, also ones that add or erase a volume. No array has more slots down than it can lose |
| safety | No record ends a live voter, unless an operator named it or gave its successor's host the slot. No domain exceeds its limit. An enclave serves one slot of one group, at an address that a layout gave it. No machine runs more than 4, which the supervisor's model enforces |
| progress | While some machines stay off, every slot that a standby can take gets a voter. Once they return, each slot runs only on its own host, unless full domains refuse as many slots as the array can lose, every array has its last write, and no member of an erased volume runs |

## Scripted schedules

`ramvault_simulator::Cluster` is the same cluster under a script's control, with the same oracle. `RAMVAULT_TRACE=1` prints its steps.

```rust
let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
let (writer, members) = (cluster.attach(0), cluster.get_members(0));
let isolation = cluster.isolate(&members[..3]);
cluster.write(writer, 0, 42);
members[3..6].iter().for_each(|&member| cluster.kill(member));
cluster.remove_rule(isolation);
assert_eq!(cluster.read(writer, 0), ReadValue::Written(42));
```

| tests in `crates/ramvault-simulator/tests` | content |
|---|---|
| `simulator/fault_latency.rs` | the longest call while members fail under load |
| `simulator/join_seal.rs` | the seals and resends that the joins of one failure cause |
| `simulator/host_inputs.rs` | memory contents and clock jumps that the sweep does not draw |
| `simulator/latency.rs` | attach, joins and reads at round trips of 20 to 200 ms |
| `simulator/limits.rs`, `scrub.rs`, `spares.rs` | the caps that a sweep cannot overflow, the scrub's coverage, and which shards a writer sends |
| `simulator/rare_schedules.rs` | schedules that need more coincidences than random search usually draws |
| `simulator/regressions.rs` | each bug that a sweep found |
| `schedules/` | published attacks and bugs of other systems |

## Fuzzing

```sh
cargo install --locked cargo-fuzz
cargo +nightly fuzz run member -- -max_total_time=600 -dict=fuzz/integers.dict
```

For release 0.1.0, each target but `session` and `backup` ran for 10 minutes with AddressSanitizer and overflow checks, and found nothing. The table has those runs.
At `1cc7a77` each ran for 2 more minutes, with the same result.

| target | runs | input | checks, besides panics and hangs |
|---|---|---|---|
| `frame` | 7.1 million | a byte stream in any segmentation | the same frames as an unsegmented split; the read buffer is wiped |
| `handshake` | 1.4 million | modified `Hello`, `Welcome` and `Sealed` frames | none authenticates another key or opens; the intact frame still works |
| `session` | only its seeded test | any records from a client, an enclave or a stranger, while members end and start | a message counts only for a key that the session's proof permits |
| `message` | 22 million | any bytes | a decoded message survives a round trip |
| `backup` | only its seeded test | any bytes, as a backup's manifest, signed or not, and as a part | an altered or truncated manifest is refused; a parsed value survives a round trip |
| `member` | 0.7 million | made-up and modified messages in a running (4, 1) array with a writer | |

## Check a release

```sh
scripts/check-upgrade                      # every check below, side by side
scripts/check-upgrade check_hosts_first
```

It builds each released commit from the git history, once, into `target/commits`. After a release, add its commit to `RELEASED_COMMITS` in the script. It needs root for its private namespaces.

| check | steps |
|---|---|
| `check_hosts_first`, `check_enclaves_first` | 7 hosts of 0.3.0 upgrade under the old signer's verified load. Both signers must then read the same bytes from every sector. Under the new signer follow `rotate-key`, `restart-host`, a dead host and the loss of 6 cache members |
| `check_new_operator`, `check_old_operator` | One release's command upgrades the enclaves under the other's host and signer |
| `check_unreported_damage` | The same cells of 3 members are corrupt when the upgrade starts |
| `check_move_of_hung_member` | A member hangs across the upgrade of its daemon, and moves |
| `check_release_1`, `check_release_2`, `check_release_2_without_cache` | A volume of 0.1.0 or 0.2.0 passes through 0.3.0, with a migration where it needs one. Before that step, the new commands and daemon must refuse it and end no member. Every sector is compared |
| `check_lost_home_without_cache` | The readable sectors of a volume that `migrate` refuses are copied |

A check fails on any error or wrong answer, and if `down` fails or leaves an enclave.
