# An overwrite left its home damaged

Found by a model tester of the library. A sector was damaged on 4 members, and `ramvault write` replaced it as the runbook says. It was readable, but its home stayed `degraded`, which blocks planned work.

The write stayed in its cache line, and an idle volume evicts nothing.

A signer now remembers each sector that it has read as `Corrupt`, and sends its next write directly to the home, or writes a batch's line back at once. The first attempt only did the latter, and the command exited before the write-back was sent. `ramvault write` reads the sector first for that reason.
Another signer's blind write still waits for its eviction.

Test: `the_overwrite_of_a_corrupt_sector_reaches_its_home_without_an_eviction`.
