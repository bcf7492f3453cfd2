# The upgrade window

While an array has record format 5, it has no majority seal, may lack headers, and may not check failure domains. Release 0.4.0 left that window without looking at the signer, and reused capacity inside it.

## Signers

| option | verdict |
|---|---|
| `min_release` rises only after the backfill | The first plan, and wrong. In format 5, four losses lose the array. In format 6 without headers, they lose only a home's proofs of freshness. So the delay turns a partial loss into a total one, for as long as the backfill takes. It also needs an attached signer |
| `upgrade` refuses before it replaces a member | Impossible from 0.3.0: every session with its members has version 5, so only a replaced member can tell the signers apart. It is done for arrays that 0.4.0 has upgraded |
| `upgrade` succeeds beside an old signer, and keeps `min_release` | The operator would take the upgrade for finished |
| **Format 6 refuses a signer of version 5, and `upgrade` fails at its last step while one is connected** | Chosen. A signer that is silent during the check needs no evidence, because it is refused when it returns. An enclave also ignores the order beside such a signer, so an older command causes no outage |
| **The cache array takes a `min_release` only once every member has each line without a header** | Chosen too. Such a line then decodes from any 7 voters, and no new one can appear. It takes one round of status messages, and no signer |

A member tracks only the current segment's entries without a header. For earlier segments it waits until `stable` has reached the record's `start`. It checks when the request arrives and again when it proposes, and drops the request instead of keeping it, which would seal the array in a loop beside a dead member.

**Cost.** The signer is replaced before the enclaves. The update path has one more comparison per entry.

### What no code can fix

1. **Four losses in format 5.** While 4 or more members have 0.3.0, they know no majority seal, and the new members are at most 9. With fewer old members, a hidden one of them still knows no `majority_segment`, and `min_release` still admits its release, so it could pass a record on without that field. Release 0.3.0 loses the array after four losses too. Test of the refusal: `an_array_that_admits_an_earlier_release_has_no_majority_seal`.
2. **A line without a header that has too few shards.** It needs members of 0.4.0 beside a signer of 0.3.0, or corrupt shards together with four losses before the backfill. The label is coded like the body, and both are encrypted, so fewer than 7 shards do not tell the sector. Take two runs that differ only in the sector that the line received. The survivors cannot tell them apart, and each sector without another line is stale in one such run. So no signer may return any of them as current. `a_signer_attaches_after_release_4_has_lost_a_line_without_a_header` is expected to fail.

In both cases the other sectors still decode, and [`export --salvage`](bugs/old-signer-lost-the-volume.md#the-salvage) saves them as unverified.

## Failure domains

A host with an outdated layout can retake the slots that it had. That overfills its domain only if the domain has gained another slot since.

| option | verdict |
|---|---|
| No slot changes its domain in the window | It refuses `move --dead` wherever each host is its own domain, and `upgrade` needs a host for every slot. So one dead machine would block both |
| Commands wait for the last lease | [No wait closes it](bugs/open-join-lease-findings.md) |
| **A domain gains a slot or a standby only if each of its hosts answers with the current layout** | Chosen. A retired host that `hosts.toml` omits may be in any domain, and blocks all until it is listed again |

At each gain, every host of the domain has the base layout, and the limit counts the slots of both layouts and the voters that those hosts report. Between two gains, a host can only claim slots that were counted at the first. So no lease matters for a host that this release has retired, whichever daemon it runs.

A move within a domain and a domain-local standby claim no further slot, and stay allowed. The planners skip a blocked domain. If no member of an array answers, those of the other arrays show whether the window is open, and if none answers it counts as open.

The lease stays, because it alone stops a host that an older command has retired. One confirmation after the daemon's start shows that this host is none of those. The daemon then replaces its own crashed members without asking again. It does so only if the new enclave has sessions with a read quorum, and its record lists the member that exited. Otherwise a retired host would retake its slot from a dead replacement, which is within the limit but needless.

**Cost.** A second dead host cannot move into the domain of the first until the upgrade has finished.

### What no code can fix

Let 0.3.0 retire a host and fill its domain. That host boots with the daemon of 0.3.0 and reaches no other daemon, and 10 voters still run 0.3.0. Its `Join` and the whole seal then run no code of this release, and no control request of 0.3.0 makes a voter refuse a joiner. With fewer old voters, one of them can still propose it. The new members cannot refuse that `Accept`, because it may be decided already. `a_retired_daemon_of_the_old_release_adds_no_fourth_voter_beside_an_old_voter` is expected to fail.

A host that an older command has retired, and that `hosts.toml` omits, is in no list. A command of this release can therefore fill its domain, and the same case follows. Only refusing every change of a domain would close that, with the cost above.

A rebooted host that reaches no daemon has the same history as one that an older command has retired, so it must wait for its lease. `a_rebooted_host_that_reaches_no_daemon_fills_its_slot_beside_an_old_voter` is expected to fail.
