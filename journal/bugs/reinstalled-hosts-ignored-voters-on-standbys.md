# After healing, reinstalled hosts never took the layout

**Found by** a model tester of the healing fixes.

**How it showed.** Two of five member hosts died and were healed. They and a third returned reinstalled, and all three stayed without a layout. The bug came with the rule that a host takes only a volume that a majority serves.

**Cause.** That majority counted slots by the layout's hosts, so voters on standbys did not count.

**Fix.** A slot also counts if it has a member on a standby of a host that reports the volume. Free standbys do not count, so a host that missed `down` is still a minority.

**Test.** `a_reinstalled_host_counts_voters_on_standbys_toward_the_majority`.
