# A closing signer fences a successor that is only cut off

**Open.** It costs availability, and loses no data.

**Found by** a model tester, on real processes.

**How it shows.** A signer is fenced after a majority seal, and its close waits to offer its copies. The successor is then paused or cut off until its sessions end. The closing signer attaches, offers, and detaches. Nobody serves until a signer is started again, even if no sector needed a copy. `nbd` and the example signer close as soon as they are fenced, so no operator has to ask for it.

**Cause.** The offer needs an attach, which waits like a standby's. A standby cannot tell a successor that has closed from one that is cut off.

| option | why it is not built |
|---|---|
| Attach only after the successor's detach notice | Members record that notice, but report it only to their hosts. Telling a prober needs a new protocol version. It is the smallest complete fix |
| Read the headers without an attach, and offer only if a copy is needed | Members refuse a prober's header reads. It would still fence the successor when a copy is needed |
| Send the copies to the successor | It needs a channel for plaintext between two signers |
| Drop the copies after a timeout | It loses the only copy |

**Test.** `a_closing_server_spares_a_paused_successor_that_has_rewritten_every_sector` is expected to fail.
