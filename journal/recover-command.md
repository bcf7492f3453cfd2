# The host's side of the majority seal

The [majority seal](majority-seal.md) gives up members for good. If they were only cut off, it destroys shards that would have returned. So the question for hosts and commands is who may say that a member is dead.

## Three kinds of knowledge

| the host knows | tells the enclave | permits |
|---|---|---|
| It saw the process exit | `exited_members` and `dead_members` | a join, and a cache array's majority seal |
| An operator ran `declare-dead` | `dead_members` | a join |
| It finds no member, as after a reboot | nothing | a candidate that fills first |

Release 0.3.0 turned the third into a report of `lost`. [No rule](bugs/replacement-machines-reported-a-loss.md) tells a reboot from a new machine at a cut-off one's address, so that inference is deleted.
It had hidden one gap: a restarted daemon has forgotten the exits, and told its blank enclaves so. They now keep the key of their listed member.

A blank enclave's word counts only for the occupancy that the newest record lists. That one comparison replaced the checks for members on other hosts and for open sessions.

## The order

| option | result |
|---|---|
| The enclave verifies a signature | Rejected. The genesis has no control key, operators have no credential, and the release key is offline. A host that forges an order gains nothing over killing the members |
| A second signature, which the daemon verifies | Rejected. The control key already signs each request together with its connection, so it can be neither replayed nor forwarded |
| Expiry by wall clock | Rejected. An enclave's only clock is its own, so each voter supplies a challenge from that |

The operator confirms occupancies, which are slots with their join segments. An order is void in any other segment, so the command makes a new one in each round, and names only the keys that still have those occupancies.

## Dead machines

| option | result |
|---|---|
| Wait for standbys | They start after the grace period, and an array may have none. Those that already wait are used |
| Seal, and let the operator run `move --dead` | That moves every slot of a host or none. Four of seven domains have room for 12 members, so it would refuse although 10 suffice |
| Place each slot by itself, before the seal | Chosen. It also lets the command refuse, with nothing destroyed, if fewer than 10 slots would have an enclave, as on three of five machines |

## Signs of life

A member with an open session may only be slow, so the plan waits for those sessions to time out, up to 30 s after a machine's death. The command used to move slots to other hosts before it rechecked the confirmed plan; it now moves only those of the arrays that pass the recheck.

## Details from the manual

The manual no longer lists these cases and measurements. They are as of `8f5e774b`.

### Fourth loss

An array with fewer than 10 voters refuses every operation. **Restart nothing, keep the signer running, and run neither `move --dead` nor `down`.** Read its state in `status`:

| state | meaning | do |
|---|---|---|
| `unavailable` | No host saw enough members exit. They may be paused or cut off, and still hold their shards. A reboot looks the same. | Resume them or restore the network, which loses nothing. Otherwise make sure that their machines are off or have rebooted, and run `recover`. |
| `recoverable` | 4 to 6 members were seen to exit or were declared dead, or cannot finish their refill. | After crashes, the cache array recovers by itself. Otherwise run `recover`. |
| `lost` | The same for 7 or more, or for 4 until an upgrade from 0.3.0 has ended. | See a lost array. |

```
$ ramvault recover --all
array 0 (home) keeps 7 voters, and gives up the members of slots [0, 1, 5, 6, 10, 11]
...
warning: this cannot be undone. Continue? [y/N]
```

Seven voters know the latest version of every sector, so they replace the other members, and no old sector returns. The command ends when the arrays serve. Run it again after an interruption.

| array | what it loses |
|---|---|
| cache | Only a write of which too few shards remain, and that no running signer has |
| home | The data of all its written sectors, except those that the cache array or a running signer has. Deleted and unwritten sectors stay so |

A lost sector reads as `Corrupt` until it is written, `status` counts them, and `list-lost` names them once the signer has closed. `restore` brings back each one whose last write is in a backup.

| case | what `recover` does |
|---|---|
| A slot's host is silent or drained | It moves the slot to another host, as far as the domains, memory and ports allow. Afterwards, treat that host as dead. |
| Fewer than 10 slots would have an enclave | It refuses. Start those machines, or add hosts. |
| A host runs a member that is paused or cut off | It refuses, and names the process. If that host returns after the confirmation, it waits and times out. Resume, reconnect or kill that. |
| Fewer than 7 voters reach each other | It refuses. With `--all` it recovers the other arrays, and fails. |
| A member answers again before the seal | The array keeps it. |

### A lost array

A lost array refuses forever, because the survivors cannot prove that they hold the latest version. Hosts log `array lost` at level `ERROR`, and the signer gets `Error::Lost`. A hostile host can fake this state, so no command erases anything for it.
Silence and reboots never make an array `lost`. If 7 or more members have ended that way, start their hosts and name the slots with `ramvault declare-dead`.

1. Find the common cause, and give the hosts that shared it the same `domain` before you create a volume. A later edit moves no member: `status` then fails and names the domain, until you `move` slots out of it.
2. If it is a home array, the other homes still serve. Stop the signer, and migrate to a new volume, with a backup or without one.
   If an attach reports an unreadable line of the cache array, keep the signer running: it may have the only copy. The line heals when the signer writes or evicts it.
   If the cache array is lost, no signer can attach, and the whole volume is lost: stop the signer, and restore a backup. Without one, run `down --force`, then `create`.
3. Reconcile the unverified sectors with records outside ramvault, rebuild the lost ones, and repeat key deletions.
4. Write them to the new volume, and deliver its credential.

### What loses data

| event | result |
|---|---|
| Up to 3 members of an array are down or refilling | No loss |
| 4 to 6 members of a home array lose their memory before a refill ends | It refuses until an operator runs `recover`. Its sectors are lost, except those that a cache line or a running signer has. Meanwhile the other homes serve, with fewer cache lines. With `--cache-lines` below 64 plus the number of homes, they can be left with none for batches |
| 7 or more do | The same, but it refuses for ever |
| 4 to 6 members of the cache array do (6 or 7 with `--cache-parity 5`) | It recovers by itself after crashes, and with `recover` after reboots. A sector is lost only if its last write cannot be decoded, and no running signer has it |
| 4 to 6 members of an array do, under a signer of 0.3.0 | A recovered home takes no write until that signer is upgraded. If one of its cache writes cannot be decoded, nobody else knows that line's sector: the volume is lost unless the missing members return, or the write had committed and that signer runs until it has overwritten or evicted the line |
| 7 or more do (8 with `--cache-parity 5`) | The whole volume is lost. The cache array has the only current copy of up to 65,536 recently written sectors, however long ago they were written, and the homes cannot tell which those are |
| Any other line of the cache array is damaged beyond repair | That sector fails as `Corrupt` until it is written |
| A site loses power, or all machines reboot | The whole volume is lost |
| The credential is lost | The data cannot be decrypted |

With backups, which are off by default, a home's lost sectors come back, and a lost volume costs the writes since the newest increment. operations.md has the runbook.
