# A closing signer fences a successor that is only cut off

It cost availability, and lost no data.

**Found by** a model tester, on real processes.

**How it shows.** A signer is fenced after a majority seal, and its close waits to offer its copies. The successor is then paused or cut off until its sessions end. The closing signer attaches, offers, and detaches. Nobody serves until a signer is started again, even if no sector needed a copy. `nbd` and the example signer close as soon as they are fenced, so no operator has to ask for it.

**Cause.** The offer needs an attach, which waits like a standby's. A standby cannot tell a successor that has closed from one that is cut off.

| option | verdict |
|---|---|
| Attach only after the successor's detach notice | Members record that notice, but report it only to their hosts. Telling a prober needs a new protocol version. It is the smallest complete fix, and is built |
| Read the headers without an attach, and offer only if a copy is needed | Members refuse a prober's header reads. It would still fence the successor when a copy is needed |
| Send the copies to the successor | It needs a channel for plaintext between two signers |
| Drop the copies after a timeout | It loses the only copy |

**Fix.** Since protocol version 7, a `Presence` says whether the member has the owner's notice. The offer waits while a read quorum denies that and no member affirms it. The offer's own earlier attach is exempt, because its notice can be lost in the outage that made it fail.

**Cost.** A successor that was killed sends no notice, and members that joined after a close have none. The offer then waits until another signer has closed the volume, and the server's warning names a command for that. The copies stay in memory meanwhile.

**Limit.** With four or more members of an older version, the offer waits like a standby, as before. Waiting for a notice that they cannot report would never end.

**Tests.** `a_closing_server_spares_a_paused_successor_that_has_rewritten_every_sector`, which was expected to fail, `a_closing_server_offers_its_copies_once_a_command_has_followed_a_killed_successor`, and `only_members_of_version_7_tell_that_an_absent_owner_has_not_detached`. `a_closing_signer_spares_a_cut_off_successor_beside_members_of_version_6` shows what remains, and is expected to fail.
