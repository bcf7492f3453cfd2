# A dead host kept its standbys beside a second one

**Found by** a model tester of the hosts, who followed the runbook for each host of a dead zone.

**How it showed.** After `move --dead` and the host's removal from `hosts.toml`, each further command was refused until the host was listed again.

**Cause.** A silent host [keeps its standbys](move-dropped-a-silent-hosts-standby.md) while any member is missing, and the other dead hosts' members were.

**Fix.** The command has by then checked that no member may vote on its source. So it drops the source's standbys, unless a missing member has a session with a peer.

**Failed attempt.** That check refuses while another dead host's member joined after the first segment, because it may have done so on the source's standby. Waiving it broke `a_cut_off_host_with_voters_on_its_standbys_is_not_empty`, in which the member did. It stays: the error names the host to move first, and the runbook says so.

**Tests.** `each_of_two_dead_hosts_is_moved_and_removed_in_turn` and `a_dead_host_keeps_a_standby_that_a_connected_member_may_occupy`.
