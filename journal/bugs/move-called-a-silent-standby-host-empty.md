# `move` called a silent host empty while members voted on its standbys

**Found by** a model tester of the fixes to planned work.

**How it showed.** With the daemon of a standby's host down, `move --from` that host succeeded with "holds none". The next step of the runbook would have stopped two voters.

**Cause.** The command listed only reported occupants, and checked a silent source only if that list was not empty.

**Fix.** Without `--dead`, it refuses a silent source on whose standbys a slot may vote. With `--dead`, it waits while such a slot's member has a session, and does not count as a voter at its layout address. A first attempt waited for surveyed voters, and failed: the status probes such a member at its dead host's address, and so counts it as down.

**Test.** `a_silent_host_with_voters_on_its_standbys_is_not_empty`.

**Cost.** If two hosts have just died, `move --dead` can wait until the other one's sessions time out.
