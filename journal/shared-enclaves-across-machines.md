# Shared enclaves and the background load across machines

**The question, which one machine cannot answer.** Release 0.3.0 sent cold reads through a relay, which paced and merged their packets. The relay is gone, and the signer now loads 12 GB over the same links as its commits. Loopback has no link to fill, and no machine that is slower than another.
Does the main job still hold on 13 separate machines: without errors, near the bare messages' p99, and with a load that yields? The answer must come while the protocol can still change.

The smallest setup that has one member of each array per machine is 13 storage machines and a signer.
