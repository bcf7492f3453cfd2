# A standby's promise caused seals for ever

**Found by** the simulator, in 3 of 25,000 seeds, once rebooted hosts started standbys.

**How it showed.** The array sealed every 3 ms without changing its record, and the standby never voted.

**Cause.** The standby had reached the hold of one voter, but not that of a voter that had accepted it later. The first asked for its promise. The second, in a lower slot, then sealed first, and could not list it. Each record restarted the 20 ms for which catch-up waits for the writer.
With the default timeouts the first voter's probe takes 40 ms, so this needs a short `probe_timeout` or a long round trip.

**Fix.** A candidate that has promised catches up at once.

**Test.** `a_standby_that_is_below_one_voters_hold_catches_up_between_seals`.

**Left as it is.** A voter that has not yet found the incumbent silent also seals for a promise without listing the standby. That ends after `vacancy_timeout`, and took 6 seals in the test.
