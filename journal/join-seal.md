# The seal of a join across machines

**Problem.** After the enclaves of 3 of 13 machines were killed, the worst second had a p99 of 93 to 412 ms. Each join seals its array, and no commit happens while the cache array is sealed.

**How I knew.** A temporary patch logged every commit, read, record and `Sealed` answer of the signer with its time and the slot that answered last. One typical kill, in ms from the first closed session:

| time | event |
|---|---|
| 39, 128, 189 | The cache array's three joiners connect. Their machines are busy with 65 exits each. |
| 94 to 130, 181 to 195, 255 to 259 | Three seals |
| about 95 to 370 | **No commit**, although the array is sealed for only 54 ms of it |

The writer kept sending full entries to the sealed members, which ignore them. At each record it sent all uncommitted entries again, up to 16 MB, and encrypted each of them 13 times.
The signer's link has about twice the capacity of the load, so the next seal came before that resend had committed, and the next resend queued behind the useless one.

## What was kept

- **A probe waits for the other joiners.** While another member has just stopped answering and has no joiner yet, the probe lasts until its last retransmission, 280 ms. A new `Join` restarts it, so that the voters stay staggered.
  This costs the first joiner up to 240 ms. An early join had bought little: all three usually voted within 10 ms of each other, and at most 142 ms apart.
  A member that has been silent for 500 ms is not waited for.
- **No entries for a sealed member**, and one encoding per resent entry.

The wait cannot merge a join with that of a member that is still alive, so kills that are spread over 200 ms still take two seals.

| 13 machines, 20,000 updates/s | slowest update around the seals, ms | worst second's p99, ms | healthy p99, ms |
|---|---|---|---|
| before, two traced kills | 356, 470 | 211, 344 | 11 to 15 |
| with paced starts only, four traced kills with a slow first second | 288 to 396 | 234 to 284 | 46 to 69 |
| with both changes too, three kills with two seals each | 49, 142, 75 | 86, 65, 104 | 20 to 28 |

**The two changes are not separated.** I switched them at run time in one run of 24 kills, 4 s apart. Its first seconds had a p99 of 86 to 365 ms in all four combinations, and one of 699.
That run is no evidence either way: each kill fell into the previous one's refill, its kills were spread over up to 650 ms, and it started [the standbys](bugs/standbys-multiplied-the-repair-budget.md) by accident.
`tests/simulator/join_seal.rs` shows each effect exactly: one seal instead of three, and no entry sent.

## Wrong guesses

All voters get the `Join`, and their probes end 3 ms apart, which is less than a round trip. So I suspected competing proposers, and a slow level. A simulator test with a different delay for each member, 32 cases, refuted both.

| change | longest write, ms | kept |
|---|---|---|
| A voter yields to the probe of a lower slot | 25 to 55, against 25 to 58 without. It removed the second `Prepare` in 10 cases, and was slower in 9 of them, where slot 0 is far away | no |
| A sealed member stores entries without acknowledging them, so that the level needs no catch-up | the same in every case | no |
| No level if the promises already show it | not timed alone; it saves one round trip only if no entry is in flight | no |

On real machines, seals had seemed shorter with these three: 3 to 22 ms instead of 16 to 92. The runs also differed in the pacing of starts, and with that alone they took 8 and 17 ms.

**Not built.** Members could keep their provisional entries if the owner stays, which would remove the resend. It changes the erasure invariant, for about 10 ms per seal.
