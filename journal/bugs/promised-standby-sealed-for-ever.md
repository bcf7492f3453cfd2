# A standby's promise caused seals for ever

**Found by** the simulator, in 3 of 25,000 seeds, once rebooted hosts started standbys.

**How it showed.** The array sealed every 3 ms without changing its record, and the standby never voted.

**Cause.** The standby had reached the hold of one voter, but not that of a voter that had accepted it later. The first asked for its promise. The second, in a lower slot, then sealed first, and could not list it. Each record restarted the 20 ms for which catch-up waits for the writer.
With the default timeouts the first voter's probe takes 40 ms, so this needs a short `probe_timeout` or a long round trip.

**Fix.** A candidate that has promised catches up at once.

**Test.** `a_standby_that_is_below_one_voters_hold_catches_up_between_seals`.

A voter that had not yet found the incumbent silent also sealed for a promise without listing the standby, 6 times in the test, which lost its bound for that. Such a voter now lets the others go first (`a_voter_that_refuses_a_standby_does_not_void_its_promise`), and the test allows 2 seals again.
