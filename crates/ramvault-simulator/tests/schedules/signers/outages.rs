//! Calls just after the end of a partition. Both bugs are open: `journal/bugs/backoff-outlasts-a-partition.md`.

use std::time::Duration;

use ramvault_protocol::volume::Operation;

use crate::script::{SECTOR, SETTLING_TIME};
use crate::scripted_signer::{CACHE_ARRAY, Signer, start_volume_cluster};

const READ: Operation = Operation::Read { sector: SECTOR as u64 };

/// The partition ends with the crashes. The held messages stand for TCP's retransmission timer.
#[test]
#[should_panic(expected = "the read failed although a quorum answered within its timeout")]
fn a_call_outlasts_the_tcp_backoff_after_a_partition_beside_three_crashes() {
    let mut cluster = start_volume_cluster();
    let mut signer = Signer::attach(&mut cluster);
    let members = cluster.get_members(CACHE_ARRAY);
    let isolated_members = members[..3].to_vec();
    let backoff = cluster.hold_messages(move |envelope| envelope.involves_any(&isolated_members));
    signer.update_counter(&mut cluster, 1);
    signer.run_until(&mut cluster, Duration::from_millis(2_800), |_| false);
    members[3..6].iter().for_each(|&member| cluster.kill(member));
    signer.submit(READ);
    // The simulator closes no connection at a crash, so the writer reports the outage up to 3 s later.
    signer.run_until(&mut cluster, Duration::from_millis(5_100), |_| false);

    let read = signer.submit(READ);
    signer.run_until(&mut cluster, Duration::from_millis(250), |_| false);
    signer.volume.handle_timeout(Duration::from_millis(250));
    cluster.release(backoff);
    let result = signer.wait_for_result(&mut cluster, read, SETTLING_TIME);
    assert!(matches!(result, Some(Ok(_))), "the read failed although a quorum answered within its timeout");
}

#[test]
#[should_panic(expected = "the read took over 100 ms after the partition")]
fn a_call_with_a_short_timeout_succeeds_just_after_a_partition() {
    let mut cluster = start_volume_cluster();
    let mut signer = Signer::attach(&mut cluster);
    signer.update_counter(&mut cluster, 1);
    for duration_ms in [1_500, 1_800, 2_100] {
        let partition = cluster.isolate(&signer.get_writers());
        signer.submit(READ);
        signer.run_until(&mut cluster, Duration::from_millis(duration_ms), |_| false);
        cluster.remove_rule(partition);

        let read = signer.submit(READ);
        let result = signer.wait_for_result(&mut cluster, read, Duration::from_millis(100));
        assert!(matches!(result, Some(Ok(_))), "the read took over 100 ms after the partition");
    }
}
