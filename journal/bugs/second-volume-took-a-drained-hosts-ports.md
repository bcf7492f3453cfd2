# A second volume took the ports of a drained host

**Found by** a model tester of operations, on real processes.

**How it showed.** Two volumes shared machines and a `ports` range. While one's daemon was drained, the other moved a slot to that machine. After the drain, the first one's slot could never start.

**Cause.** A reserved port admits another daemon's reservation while nothing listens there. Only standbys had the lock that other daemons check.

**Fix.** Every slot without an enclave holds that lock too.

**Cost.** None. A stopped daemon holds no lock, so volumes that start separately still need separate `ports`.

**Test.** `a_second_volume_leaves_a_drained_host_the_ports_of_its_members`, which failed before.
