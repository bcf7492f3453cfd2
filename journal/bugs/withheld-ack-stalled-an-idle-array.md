# A withheld acknowledgment stalled an idle array

**Found by** the simulator, in its first sweep of volumes after members began to withhold acknowledgments. No release has it.

**How it showed.** After a majority seal, no write committed although every member voted.

**Cause.** A member acknowledges nothing above `start` until it has heard that a read quorum votes. It hears that from the status exchange, which runs only for provisional writes or a `stable` that is behind. The writer's first entry was empty, so neither held, and its writes waited behind that entry.

**Fix.** A withheld acknowledgment starts the exchange too.

**Test.** `an_empty_entry_commits_after_the_majority_seal_of_an_idle_array`.
