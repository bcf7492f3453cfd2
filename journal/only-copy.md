# The only copy

## Problem

A majority seal loses the bodies of a home, and the running signer rewrites those in its memory. Model testers found seven ways in which that memory was gone by then. "May have the only copy" had four definitions, and most covered only the rewrite after `recover`. All read the last report of an array, which for an idle array means "nobody has asked".

## The rule

The signer may have the only copy of an array's sectors if it has bodies of that array in memory, and the array is not lost, and one of these holds:

- the array is reported unavailable;
- a confirmation that was requested for the step has not arrived;
- its restore has not ended.

`volume/only_copy.rs` has the predicate. The sector table counts bodies by array, exactly, so a signer that has nothing of an array never waits for it. A sector with a line counts for the cache array only, and in a fenced signer also for its home.

| step | how it asks |
|---|---|
| Close, and freeing the volume | One confirmation per array that has bodies. A check that took over 2 s is repeated, because another array may have failed meanwhile |
| Eviction | An evicted entry stays pinned until a later confirmation of its home. One confirmation serves a batch of 1/8 of the home's share of the cache, at most 256 |
| Another signer's attach | The owner lists the homes of which it has bodies, and the attacher's own probe is the fresh test |
| An online cutover | As for a fenced signer, until the target is active |
| Being fenced | One confirmation per array, or a probe if it has another owner. Each array is wiped on its own answer |

## Decisions

| question | options | choice |
|---|---|---|
| What does `close` do? | Fail. Wait | Wait. A program answers an error from `close` by exiting, which loses the data with a message. `force_close` returns the number of dropped sectors |
| How does an operator force it? | An option. Any second signal. A second signal after the warning | The last. An option is chosen before the outage, and a terminal with `sudo` delivers one interrupt twice |
| Do `read`, `write` and `export` wait? | | No. They run in scripts, and hold a few sectors for milliseconds. They warn if an array is known to lack its quorum |
| When does the owner object to an attach? | While it knows of an outage. Whenever the attacher cannot use a home of which it has bodies | The second. The first races with the attacher, which can see a partition before an idle owner does. It would also block a standby that reaches a home which only the owner misses |
| Does a standby wait while a home is down? | | No. It cannot tell a cut-off signer from a dead one, and one home's outage would then stop every other home after a crash |
| How does a fenced signer restore? | Attach again by force. Wait until the volume is unused. Rewrite the homes that it still owns | The last, and the second as a fallback. A forced attach would fence the serving signer in turn |
| A new message? | | None. The owner's report is a list of indexes, and older releases ignore those that they do not know |

### Why a fenced signer may write

Nobody can attach a home that lacks its quorum, so the fenced signer still owns it after the majority seal. It sends each value again under its version, which changes no sector. The host could always cause that, by delaying the notice from the cache array. The successor uses no sector of a home before it has fenced that home.

The successor must not win the race for the home. After a majority seal, its writer asks a connected owner every 100 ms, and attaches once that has no objection or has been silent for 2 s.

If the successor attaches the home first, the record shows the fenced signer both the seal and its successor. At its close it then waits like a standby, and offers its values to the [version proof](version-proof.md), which takes only the exact lost write.

## Costs

- A close takes one more round trip, and has no limit during an outage.
- A fenced signer keeps the plaintext of a home that it cannot reach, also of keys that are deleted later. A host could already do that by pausing it.
- A memory shortage during an outage is not relieved, so the kernel may kill the signer. That loses no more than freeing would. The background load stops meanwhile.
- The read cache grows by up to 1/8, and while homes are silent by up to its own size plus `max_open_operations`. Beyond that it evicts unconfirmed values.
- A home that has ever had a majority seal attaches up to 2 s later if its previous owner is connected and does not answer. Its calls [wait for that](bugs/calls-were-refused-during-the-wait-for-an-owner.md).
- `nbd` signals a lost cache array by closing its socket, and no longer always by its exit.
- An attach without `--force` needs 10 members without the old signer's session, where 4 sufficed.

## Simulation

The seeded workload stops a signer when it is fenced, so only scripted schedules cover its restore. One run of 30,000 seeds kept those signers running instead, and none failed. 3,042 signers kept values, and rewrote 38 sectors. That change is not in the workload, because it would alter the schedules of the regression seeds.

## Not covered

- SIGKILL, and a program that exits without `close`.
- An erased volume is only silent, so a server needs the second signal after `down --force`.
- Beside members of protocol versions 5 and 6, a closing signer [can fence a successor that is only cut off](bugs/closing-signer-fences-a-cut-off-successor.md).
- [A retired volume takes the copies](bugs/retirement-dropped-offered-copies-silently.md), but the operator must export them to its successor.
- A successor of release 0.4.0 or older does not wait for the fenced signer. The fallback then applies.
- A lost array ends the wait, and a hostile host can fake that. It can also kill the signer.

## Wrong guesses

- That protecting values as soon as too few members answer would do. After a power cut no socket closes, and nothing is known for 2 s after the first request, or for ever without one.
- That a fenced signer needs the version proof. Usually it still owns the home, and the proof needs the successor to stop.
