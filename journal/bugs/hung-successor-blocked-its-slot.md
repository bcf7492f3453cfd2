# A hung successor blocked `upgrade`, and every later start in its slot

**Found by** a model tester of operations, on real processes. The last two cases were found by reading.

**How it showed.** A successor was paused while it filled, and every rerun of `upgrade` timed out. After a revert, the slot's member crashed, and no enclave started.
A slot also stayed down if a hung member's successor hung too. An enclave that hung before its assignment was never noticed.

**Cause.** Each rule for a hung enclave assumed that it was the slot's only one, of the layout's build, and that it had sent a status.

**Fix.** A successor starts whenever all of a slot's enclaves hang, up to three processes. The host knows an enclave's array from its assignment, and kills one that reports no key.
A hung enclave that was no member at its last status is killed beside a voter that is unsealed, has sessions with most members, and has not been paused itself.

That voter could be a replaced one, if the other took the slot just before it hung. A replaced member learns the record on every session, so it would have to be cut off or paused.
The kill therefore waited 25 s for idle sessions to end, and 10 s after any pause of the voter. That [was no proof](replaced-member-got-the-current-voter-killed.md).

**Cost.** `upgrade` waits that long, 70 s by default. If three enclaves of a slot hang, only a standby heals it.

**Tests.** The three of `supervision/hung_successors.rs`, which failed before, and `a_process_that_reports_no_boot_key_is_killed_after_the_timeout`.
