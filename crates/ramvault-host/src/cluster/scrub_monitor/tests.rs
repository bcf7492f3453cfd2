//! Passes over the reports of an array of release 0.1.0.

use serde_json::json;

use super::*;
use crate::MemberReport;
use crate::format_tests::open_fixture;

/// The sectors of 10 ranges for each slot.
const SECTOR_COUNT: u32 = 13 * 10 * MAX_RANGE_SECTORS;

/// Returns the second in which the pass completes. `edit_member` gets the second and the status of slot 5.
fn find_completion_second(interval_seconds: u64, edit_member: impl Fn(u64, &mut SlotStatus)) -> Option<u64> {
    let mut array = open_fixture().0.get_layout().arrays[0].clone();
    array.genesis.sector_count = SECTOR_COUNT;
    array.member_config.scrub_period = Duration::from_secs(10 * interval_seconds);
    let member: SlotStatus = serde_json::from_value(json!({
        "array": 0, "slot": 0, "host": "h0", "address": "127.0.0.1:1", "pid": 1, "release": 1, "restart_count": 0,
        "resident_bytes": 0, "state": "voter", "join_segments": vec![0; 13], "last": 1,
    }))
    .unwrap();
    let (mut pass, start) = (ArrayPass::new(&array), Instant::now());
    (0..3000).find(|&second| {
        let mut members = vec![member.clone(); 13];
        for member in &mut members {
            member.report.counters.insert("scrubbed_ranges".to_owned(), 50 + second / interval_seconds);
        }
        edit_member(second, &mut members[5]);
        pass.record_members(&members, start + Duration::from_secs(second));
        pass.is_complete
    })
}

fn skip_range(member: &mut SlotStatus) {
    *member.report.counters.get_mut("scrubbed_ranges").unwrap() -= 1;
}

#[test]
fn a_pass_completes_one_session_timeout_after_its_last_range() {
    assert_eq!(find_completion_second(90, |_, _| ()), Some(906));
    assert_eq!(find_completion_second(90, |second, member| member.report.segment = second), Some(906));
}

#[test]
fn a_silent_or_restarted_member_restarts_the_pass() {
    let silence_member = |second, member: &mut SlotStatus| {
        if second == 450 {
            member.report = MemberReport::default();
        }
    };
    assert_eq!(find_completion_second(90, silence_member), Some(1356));
    assert_eq!(
        find_completion_second(90, |second, member| member.pid = Some((second > 450).into())),
        Some(1356)
    );
}

#[test]
fn a_range_that_timed_out_restarts_the_pass() {
    let drop_gather = |second, member: &mut SlotStatus| {
        if second >= 450 {
            skip_range(member);
        }
    };
    assert_eq!(find_completion_second(90, drop_gather), Some(1356));
}

#[test]
fn a_range_that_a_segment_cancelled_restarts_the_pass() {
    let cancel_gather = |second, member: &mut SlotStatus| {
        if second >= 8 {
            skip_range(member);
            member.report.segment = 1;
        }
    };
    assert_eq!(find_completion_second(1, cancel_gather), Some(24));
}

#[test]
fn a_missing_session_restarts_the_pass() {
    let disconnect_slot = |second, member: &mut SlotStatus| {
        if (440..=450).contains(&second) {
            member.report.disconnected_slots = vec![6];
        }
    };
    assert_eq!(find_completion_second(90, disconnect_slot), Some(1356));
}

/// Slot 5 loses a session, and dials again in `dial_second`.
fn find_completion_second_after_dial(dial_second: u64) -> Option<u64> {
    find_completion_second(90, |second, member| {
        member.report.counters.insert("dial_count".to_owned(), 12 + u64::from(second >= dial_second));
    })
}

#[test]
fn a_dial_restarts_the_pass() {
    assert_eq!(find_completion_second_after_dial(455), Some(1356));
}

#[test]
fn a_dial_just_after_the_last_range_restarts_the_pass() {
    assert_eq!(find_completion_second_after_dial(905), Some(1806));
}

#[test]
fn a_range_that_finishes_during_a_dial_does_not_count() {
    assert_eq!(find_completion_second_after_dial(447), Some(1356));
}

/// The range that was scrubbed in second 90 is corrupted in second 100, and is scrubbed again in second 990.
#[test]
#[should_panic(expected = "a member stops before the damage is reported")]
fn damage_behind_the_scrub_is_reported_before_an_older_member_stops() {
    let second =
        find_completion_second(90, |second, member| member.report.damaged_count = (second >= 990).into());
    assert!(second.unwrap() >= 990, "a member stops before the damage is reported");
}

/// The request of second 90 is dropped from a session that stays up, so slot 5 first reads that range in second 990.
#[test]
#[should_panic(expected = "the pass counts a range that slot 5 has not read")]
fn damage_whose_scrub_request_is_dropped_is_reported_before_an_older_member_stops() {
    let second =
        find_completion_second(90, |second, member| member.report.damaged_count = (second >= 990).into());
    assert!(second.unwrap() >= 990, "the pass counts a range that slot 5 has not read");
}
