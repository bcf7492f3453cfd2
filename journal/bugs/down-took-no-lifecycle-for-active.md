# `down` took a missing lifecycle for an active one

A model tester of migration crashed `migrate` between the retirement and the activation. `down` then erased the source if its second status request failed, or if the host was of release 0.1.0, which reports no lifecycle.
The guard skipped every array without one.

Both checks now use one round of answers, and one rule: fewer than a read quorum of each deciding array may lack proof. Behind an old host, `down` asks the members with the credential, and refuses if it cannot.
The enclaves of a dead local host get the same checks, over their control sockets.

Cost: behind hosts of 0.1.0, `down` needs the credential or `--force`. The test is `a_missing_lifecycle_is_asked_for_and_never_assumed`.
