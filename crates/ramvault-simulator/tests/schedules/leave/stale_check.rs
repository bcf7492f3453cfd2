//! A cell is corrupted after the tag check, while the leave is delayed. With two vacant slots it is the third fault.

use std::time::Duration;

use ramvault_protocol::SlotSet;
use ramvault_protocol::message::Body;
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Corruption, MessageKind};

use super::request_leaves;
use crate::script::*;

fn start_with_two_vacancies(sector_count: u32) -> Script {
    let mut script = Script::start_with(|config| config.sector_counts = vec![sector_count]);
    let initial_members = script.initial_members.clone();
    assert_eq!(request_leaves(&mut script, &initial_members[11..], 0, SlotSet::default()), 2);
    script
}

fn repeat_leave_request(script: &mut Script, duration_ms: u32) {
    for _ in 0..duration_ms / 100 {
        let leaver = script.initial_members[0];
        script.request_leave(leaver, 0, SlotSet::default());
        script.run_for(Duration::from_millis(100));
    }
}

fn corrupt_without_repair(script: &mut Script) {
    let member = script.initial_members[10];
    script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT));
    script.drop_messages(move |envelope| {
        envelope.to == member && envelope.get_kind() == MessageKind::FetchReply
    });
}

#[track_caller]
fn assert_sector_survives(mut script: Script) {
    repeat_leave_request(&mut script, 8_000);
    assert!(script.is_alive(script.initial_members[0]), "a stale tag check has permitted the leave");
    let writer = script.writer;
    assert_eq!(script.read(writer, SECTOR), Written(V1));
}

#[test]
fn a_refusal_discards_a_tag_check_that_took_long() {
    let mut script = start_with_two_vacancies(1_024);
    let (leaver, slow_member) = (script.initial_members[0], script.initial_members[1]);
    let replies = script.hold_messages(move |envelope| {
        (envelope.from, envelope.to, envelope.get_kind()) == (slow_member, leaver, MessageKind::FetchReply)
    });
    repeat_leave_request(&mut script, 3_000);
    let probes = script.drop_messages(move |envelope| {
        envelope.to == slow_member && envelope.get_kind() == MessageKind::Probe
    });
    script.release(replies);
    repeat_leave_request(&mut script, 2_000);
    corrupt_without_repair(&mut script);
    script.remove_rule(probes);
    assert_sector_survives(script);
}

/// Every probe shows the margin, and every ballot fails.
#[test]
fn a_failed_ballot_discards_the_tag_check() {
    for kind in [MessageKind::Promise, MessageKind::Leveled] {
        let mut script = start_with_two_vacancies(SECTOR_COUNT);
        let leaver = script.initial_members[0];
        let answers =
            script.drop_messages(move |envelope| envelope.to == leaver && envelope.get_kind() == kind);
        repeat_leave_request(&mut script, 30_000);
        // The next ballot must follow the corruption, and not only end after it.
        let probes = script.hold_messages(move |envelope| {
            envelope.from == leaver && matches!(envelope.message.body, Body::Probe { .. })
        });
        script.request_leave(leaver, 0, SlotSet::default());
        script.wait_until_held("the next proposal starts", |_| true);
        corrupt_without_repair(&mut script);
        script.remove_rule(answers);
        script.release(probes);
        assert_sector_survives(script);
    }
}

#[test]
fn a_leaver_that_is_paused_in_its_ballot_checks_the_tags_again() {
    let mut script = start_with_two_vacancies(SECTOR_COUNT);
    let leaver = script.initial_members[0];
    let level_replies = script.hold_messages(match_kind(MessageKind::Leveled));
    script.request_leave(leaver, 0, SlotSet::default());
    script.wait_until_held("the promises have shown the margin", |_| true);
    script.advance_clock(leaver, Duration::from_secs(3_600));
    corrupt_without_repair(&mut script);
    script.request_leave(leaver, 0, SlotSet::default());
    script.release(level_replies);
    assert_sector_survives(script);
}
