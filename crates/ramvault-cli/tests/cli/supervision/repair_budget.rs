//! The repair budget that a host's joiners share.

use crate::support::{LITERAL, Signal, TestCluster, send_signal, wait_until};

#[test]
fn arrays_that_cannot_refill_do_not_keep_the_budget_from_another() {
    let cluster = TestCluster::start_with(&["--arrays=3", "--sectors=300", LITERAL]);
    cluster.write_marker();
    let status = cluster.wait_for_status(|status| status.is_healthy());
    // Arrays 0 and 1 are first in the order, and have only 9 responsive voters.
    let paused_pids =
        [0, 1].map(|array| [1, 2, 3].map(|slot| status.arrays[array].members[slot].pid.unwrap()));
    paused_pids.iter().flatten().for_each(|&pid| send_signal(pid, Signal::STOP));
    cluster.kill_members(&[(0, 0), (1, 0), (2, 0)]);
    wait_until("array 2 refills", || {
        let member = &cluster.get_status().arrays[2].members[0];
        member.is_voter() && member.pid.is_some() && member.pid != status.arrays[2].members[0].pid
    });
    paused_pids.iter().flatten().for_each(|&pid| send_signal(pid, Signal::CONT));
    cluster.wait_until_healthy();
    cluster.assert_marker();
}
