# An outage of 60 s in a cutover stopped the signer

Argued by a model's reading of the documents, and reproduced with four paused members. `migrate_to` gave up on the retirement or the activation after 60 s, and a frozen signer cannot go back.

It now repeats until the step commits, the signer is fenced or closed, or the array is lost. Held calls reach their own timeouts meanwhile.

The test is `a_cutover_outlasts_an_outage_of_more_than_a_minute`.
