# Lost homes took the healthy ones with them

Found by reading the code.

**Without a cache array**, every read was confirmed on home 0, and an attach needed every home. One lost home therefore made all others unreadable
as soon as the signer exited. Each sector is now confirmed on its own home, and an attach skips a home that does not answer.

Skipping home 0 has a trap. A signer of release 0.1.0 still confirms on home 0, so a host that only hides home 0 from the successor could keep the old signer
answering from its memory. A record therefore says whether its owner has protocol version 2, and members refuse to replace any other owner for a signer that lacks home 0.
`a_signer_that_lacks_home_0_spares_an_owner_of_protocol_version_1` is the schedule.

**With a cache array**, a lost home keeps its lines for good, and each home could hold half of them. Two losses left none, so every batch timed out.
A quota that shrinks with the free lines would still have ended near zero after a few losses. Instead, half of the lines are now reserved in equal parts,
and only the other half is shared. `lost_homes_cannot_pin_every_line` loses three homes of four.
