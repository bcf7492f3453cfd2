# Where the time goes

**The question, which one machine cannot answer.** Loopback has no link to fill and no round trip, and all members share its CPUs. On separate machines, how far are an update, the signer's load and a refill from their limits, and what do the machines wait for?
The smallest setup with one member of each array per machine is 13 storage machines and a signer. A second signer lets each run start on a machine that has been idle for 50 s.
