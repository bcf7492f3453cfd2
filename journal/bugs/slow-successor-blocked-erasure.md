# A machine that returned behind a slow link stopped erasure

**Found by** a model tester of healing, on real processes.

**How it showed.** A slot had healed, and its machine returned at 2 Mbit/s under 1,500 writes/s. With 13 healthy voters, 7 of 10 calls of `wait_erased` timed out.

**Cause.** The incumbent [renewed the successor's hold while its `frontier` moved](successor-holds-ignored-progress.md). The hold follows `applied`, which rises only when the successor has caught up, and this one never did.

**Fix.** The incumbent also drops a hold that has stood behind it for 3 s. The successor then wipes itself, and the slot stays with its healthy member.

The rule does not apply while the host asks the incumbent to leave. A distant successor copies one reply per round trip, so a writer can outrun one that would keep up as a voter, and a `move` to it would never end.

**Cost.** Each attempt of such a machine delays erasure by up to 3 s, and its slot returns only when the load allows. A `move` or `upgrade` can still delay erasure until its successor has filled.

**Test.** `a_successor_that_falls_ever_further_behind_delays_erasure_only_for_a_requested_handover`.
