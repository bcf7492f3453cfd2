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
