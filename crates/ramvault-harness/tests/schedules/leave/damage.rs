//! Bad tags that a member detects while the array gives up shards.

use std::time::Duration;

use ramvault_harness::simulator::ReadValue::Written;
use ramvault_harness::simulator::{Corruption, MessageKind, NodeId};
use ramvault_protocol::{LeaveRefusal, SlotSet};

use super::request_leaves;
use crate::old_sessions::deliver_held_in_version;
use crate::script::*;

fn block_repair(script: &mut Script, member: NodeId) {
    script.drop_messages(move |envelope| {
        envelope.to == member && envelope.get_kind() == MessageKind::FetchReply
    });
}

#[test]
fn damage_that_the_level_of_a_leave_detects_stops_the_leave() {
    let mut script = Script::start_with_all_spares();
    let (writer, founders) = (script.writer, script.founders.clone());
    let (leaver, laggard, damaged) = (founders[0], founders[1], founders[10]);
    assert_eq!(request_leaves(&mut script, &founders[11..], 0, SlotSet::default()), 2);
    script.drop_messages(move |envelope| envelope.from == writer && envelope.to == laggard);
    let catch_ups = script.drop_messages(match_kind(MessageKind::CatchUp));
    script.write(writer, SECTOR, V2);
    script.wait_until("the write is applied", |cluster| cluster.get_status(damaged).provisional_count == 0);
    script.corrupt(damaged, SECTOR, Corruption::FlipBit(SHARD_BIT));
    block_repair(&mut script, damaged);

    let level_replies = script.hold_messages(match_kind(MessageKind::Leveled));
    script.request_leave(leaver, 0, SlotSet::default());
    script.wait_until_held("the promises have shown the margin", |_| true);
    script.remove_rule(catch_ups);
    script
        .wait_until("catch-up detects the bad tag", |cluster| cluster.get_status(damaged).damaged_count == 1);
    script.release(level_replies);
    request_leaves(&mut script, &[leaver], 0, SlotSet::default());
    let refusal = script.get_status(leaver).leave_refusal;
    script.run_for(SETTLING_TIME);
    script.resume_service(Written(V2));
    assert_eq!(refusal, Some(LeaveRefusal { voter_count: 9, required_count: 10 }));
}

/// A bad tag puts no hold on `stable`.
#[test]
fn a_write_with_bad_tags_survives_the_erasure_of_its_spares() {
    for (damaged_count, vacant_count) in [(1, 0), (1, 1), (1, 2), (2, 0), (2, 1), (3, 0)] {
        let mut script = Script::start_with_all_spares();
        let (writer, founders) = (script.writer, script.founders.clone());
        let leavers = &founders[damaged_count..][..vacant_count];
        assert_eq!(request_leaves(&mut script, leavers, 0, SlotSet::default()), vacant_count);
        for slot in damaged_count + vacant_count..3 {
            script.pause_refill(slot, 0);
        }
        let version = script.get_next_version();
        script.write(writer, SECTOR, V2);
        for &member in &founders[..damaged_count] {
            script.wait_until("the write is applied", |cluster| cluster.get_status(member).commit >= version);
            script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT));
            block_repair(&mut script, member);
        }
        assert_eq!(script.read(writer, SECTOR), Written(V2));
        assert_eq!(script.get_status(founders[12]).spare_count, 1);
        script.wait_until("the spares are erased", |cluster| {
            assert!(
                founders[..damaged_count].iter().all(|&member| cluster.get_status(member).damaged_count == 1)
            );
            founders[3..].iter().all(|&member| cluster.get_status(member).spare_count == 0)
        });
        assert_eq!(script.read(writer, SECTOR), Written(V2));
        script.resume_service(Written(V2));
    }
}

/// Open: a leave checks no tags (`journal/bugs/leave-ignored-damage-found-by-its-level.md`).
#[test]
#[should_panic(expected = "the leave has lost the sector")]
fn a_leave_at_margin_0_keeps_a_sector_with_an_undetected_corrupt_cell() {
    let mut script = Script::start();
    let (writer, founders) = (script.writer, script.founders.clone());
    assert_eq!(request_leaves(&mut script, &founders[11..], 0, SlotSet::default()), 2);
    script.corrupt(founders[10], SECTOR, Corruption::FlipBit(SHARD_BIT));
    request_leaves(&mut script, &founders[..1], 0, SlotSet::default());
    assert_eq!(script.read(writer, SECTOR + 1), Written(V1));
    assert_eq!(script.read(writer, SECTOR), Written(V1), "the leave has lost the sector");
}

/// Open: protocol version 1 cannot report damage (`journal/bugs/legacy-voters-ignored-the-join-margin.md`).
#[test]
#[should_panic(expected = "version 1: a member left without the margin")]
fn a_damaged_member_of_version_1_counts_as_down() {
    for version in [3, 1] {
        let mut script = Script::start();
        let (writer, leaver, damaged) = (script.writer, script.founders[0], script.founders[3]);
        block_repair(&mut script, damaged);
        script.corrupt(damaged, SECTOR, Corruption::FlipBit(SHARD_BIT));
        assert_eq!(script.read(writer, SECTOR), Written(V1));
        assert_eq!(script.get_status(damaged).damaged_count, 1);
        script.hold_messages(move |envelope| envelope.from == damaged);
        script.request_leave(leaver, 2, SlotSet::default());
        for _ in 0..2_000 {
            script.run_for(Duration::from_millis(1));
            deliver_held_in_version(&mut script, version, |_| true);
        }
        assert!(script.is_alive(leaver), "version {version}: a member left without the margin");
    }
}
