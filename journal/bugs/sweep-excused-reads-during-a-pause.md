# The sweep excused a volume's reads during a pause of the writes

A model tester of the protocol's fixes read that the final outage started standbys as soon as a member reached its spare limit, so no volume had to serve a read during the pause.
They now start only once the signer has read every sector that has no uncommitted write. The other sectors are [an open bug](pause-at-the-spare-limit-was-unexplained.md).

The tester also noted that a run with an exempt sector skips the outage, and a volume run its final reads. That skips no more than before: only array runs declare a sector lost, and they never had an outage. Any other exempt sector is beyond the fault limit, which used to end every progress check.

The mutation `leave-on-the-probe` had also disabled the count after the level. It again changes only the count of promises, for `a_member_that_answers_probes_but_does_not_promise_adds_no_margin` to catch.
