//! How long commits wait for a lagging member that the quorum needs.

use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_simulator::ReadValue;

use crate::script::*;

/// Open bug: a member has one open request for catch-up, so it gets one reply per round trip.
#[test]
#[should_panic(expected = "round trips for the catch-up")]
fn a_lagging_member_requests_several_parts_of_its_gap_at_once() {
    const ROUND_TRIP: Duration = Duration::from_millis(20);
    const ENTRY_COUNT: u32 = 128;
    let mut script = Script::start_with(|config| {
        (config.geometry, config.sector_counts) = (Geometry::new(7, 6, 32).unwrap(), vec![ENTRY_COUNT]);
        // Each reply has one entry, and the writer can resend none.
        (config.member.limits.message_bytes, config.writer.tail_limit, config.writer.window) = (1, 0, 1);
    });
    let (writer, members) = (script.writer, script.initial_members.clone());
    let isolation = script.isolate(&members[10..]);
    (0..ENTRY_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(Duration::from_secs(4));
    assert_eq!(script.count_holders(script.get_commit(0)), 10);

    script.set_round_trip(ROUND_TRIP);
    script.remove_rule(isolation);
    script.kill(members[0]);
    let start_time = script.get_time();
    script.write(writer, SECTOR, V3);
    let round_trip_count = (script.get_time() - start_time).div_duration_f64(ROUND_TRIP) as u32;
    script.resume_service_with(|sector| ReadValue::Written(if sector == SECTOR { V3 } else { V2 }));
    assert!(
        round_trip_count <= ENTRY_COUNT / 4,
        "a commit waited {round_trip_count} round trips for the catch-up"
    );
}
