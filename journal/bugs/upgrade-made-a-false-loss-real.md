# `upgrade` made a false loss real

**Found by** a model's review of `upgrade`, and shown on real processes.

**How it showed.** Two of five hosts of 0.1.0 were cut off, and new machines took their addresses, which gives a [false `lost`](replacement-machines-reported-a-loss.md). `upgrade` gave the six blank slots the new build in one layout.
The old machines returned, fetched it, and ended their six voters. With a refill of 15 s, 2 of 2 runs lost the array, and with an immediate one 1 of 5. Without the command it recovered. So it did with hosts of 0.2.0 and of this release, which ask the array first.

A build that does not start also reached all blank slots at once if every array was lost.

**Cause.** `upgrade_blank_slots` acted on `lost`, and had neither the pacing nor the trial of `replace_members`.

**Fix.** Blank slots keep their build while any host answers as 0.1.0, and until a voter runs the new one. The same run then kept every sector, 2 of 2 times.
A trial per host was rejected: a blank enclave never votes, so a host without other members would never get the build.

**Cost.** None was seen under hosts of 0.1.0: a new signer attached beside a lost home as before. If every array is lost, blank enclaves of 0.2.0 stay, so signers get `Unavailable` instead of `Lost`.

**Limit.** No command can see a cut-off host's release. The loss remains possible if only cut-off hosts still run 0.1.0, newer daemons answer at their addresses, and a voter runs the new build.

**Tests.** `blank_slots_keep_their_build_while_a_host_runs_the_first_release` and `the_blank_slots_of_a_lost_array_get_no_build_that_no_voter_runs`.
