# The check before an attach

Fencing cannot be undone, and a standby with a worse network than the signer's turned a healthy volume into a partly failed one.
The standby must reach "every array that can still serve". The difficulty is that silence does not say whose fault it is.

| option | result |
|---|---|
| Require every array | A home that is down for everybody blocks every failover, also after the signer has died. Release 0.1.0 promised otherwise. |
| Skip an array that does not answer | That is the bug. |
| Skip an array if any member says that it lacks a quorum | Wrong: a standby that is cut off with 3 members hears that, while the other 10 serve the signer. |
| Skip it if 4 members say so, or 4 slots are lost | No quorum of 10 avoids 4 members. Chosen. |

The check protects a signer, so it applies only while there is one. If 4 members of the deciding array report that the owner has no session, the attach goes ahead at once.
That also keeps the check out of the failover time after a crash: waiting for all 845 handshakes would have come before the cache array's seal instead of beside it.
If the signer's machine died silently, each inquiry makes the members send it a message, and the transport drops the session about 5 s later.

The caller has asked for the fence, and these reports can only hold it back. A host can suppress them, but it can also just cut the signer off.
My first version reported silence that dated from an old partition, which made an idle array look partitioned for a few microseconds. A member now reports only what it has just tested.

Left open: a home of which no member answers anybody, while the old signer runs, blocks a second signer. Stop the old signer first.
