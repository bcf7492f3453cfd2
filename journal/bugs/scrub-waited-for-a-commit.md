# An array that never committed was not scrubbed

The scrub ran only once `commit` was above 0. Until then a corrupt empty cell stayed, and could add up with others until the sector's version was unknown.
A replaced member was not told to exit either, because only the scrub sends the record in an idle array.

The simulator had an exception for each effect, and the docs a note. The condition and both exceptions are gone.
`an_array_that_never_committed_is_scrubbed` is the schedule.
