//! Bad tags that a member detects while the array gives up shards.

use std::time::Duration;

use ramvault_protocol::{LeaveRefusal, SlotSet};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Corruption, MessageKind, NodeId};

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
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (leaver, laggard, damaged) = (initial_members[0], initial_members[1], initial_members[10]);
    assert_eq!(request_leaves(&mut script, &initial_members[11..], 0, SlotSet::default()), 2);
    script.drop_messages(move |envelope| envelope.from == writer && envelope.to == laggard);
    let catch_ups = script.drop_messages(match_kind(MessageKind::CatchUp));
    script.write(writer, SECTOR, V2);
    script.wait_until("the write is applied", |cluster| cluster.get_status(damaged).provisional_count == 0);
    block_repair(&mut script, damaged);

    let level_replies = script.hold_messages(match_kind(MessageKind::Leveled));
    script.request_leave(leaver, 0, SlotSet::default());
    script.wait_until_held("the promises have shown the margin", |_| true);
    script.corrupt(damaged, SECTOR, Corruption::FlipBit(SHARD_BIT));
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
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let leavers = &initial_members[damaged_count..][..vacant_count];
        assert_eq!(request_leaves(&mut script, leavers, 0, SlotSet::default()), vacant_count);
        for slot in damaged_count + vacant_count..3 {
            script.pause_refill(slot, 0);
        }
        let version = script.get_next_version();
        script.write(writer, SECTOR, V2);
        for &member in &initial_members[..damaged_count] {
            script.wait_until("the write is applied", |cluster| cluster.get_status(member).commit >= version);
            script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT));
            block_repair(&mut script, member);
        }
        assert_eq!(script.read(writer, SECTOR), Written(V2));
        assert_eq!(script.get_status(initial_members[12]).spare_count, 1);
        script.wait_until("the spares are erased", |cluster| {
            assert!(
                initial_members[..damaged_count]
                    .iter()
                    .all(|&member| cluster.get_status(member).damaged_count == 1)
            );
            initial_members[3..].iter().all(|&member| cluster.get_status(member).spare_count == 0)
        });
        assert_eq!(script.read(writer, SECTOR), Written(V2));
        script.resume_service(Written(V2));
    }
}

#[test]
fn a_leave_at_margin_0_keeps_a_sector_with_an_undetected_corrupt_cell() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    assert_eq!(request_leaves(&mut script, &initial_members[11..], 0, SlotSet::default()), 2);
    script.corrupt(initial_members[10], SECTOR, Corruption::FlipBit(SHARD_BIT));
    request_leaves(&mut script, &initial_members[..1], 0, SlotSet::default());
    assert_eq!(script.read(writer, SECTOR + 1), Written(V1));
    assert_eq!(script.read(writer, SECTOR), Written(V1), "the leave has lost the sector");
}

#[test]
fn a_damaged_member_of_every_protocol_version_counts_as_down() {
    for version in [5, 6] {
        let mut script = Script::start();
        let (writer, leaver, damaged) = (script.writer, script.initial_members[0], script.initial_members[3]);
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

/// Each margin is used up by cells that nothing has read, in the last range of the check.
#[test]
fn a_leave_counts_unread_corrupt_cells_of_every_protocol_version() {
    const LAST_SECTOR: u32 = 1_299;
    for (version, margin) in [(6, 2), (6, 1), (5, 0), (5, 1)] {
        let mut script = Script::start_with(|config| config.sector_counts = vec![LAST_SECTOR + 1]);
        let initial_members = script.initial_members.clone();
        let (leaver, damaged) = (initial_members[0], &initial_members[10 + usize::from(margin)..]);
        let mut repair_blocks = Vec::new();
        for &member in damaged {
            script.corrupt(member, LAST_SECTOR, Corruption::FlipBit(SHARD_BIT));
            repair_blocks.push(script.drop_messages(move |envelope| {
                envelope.to == member && envelope.get_kind() == MessageKind::FetchReply
            }));
        }
        script.hold_messages(move |envelope| envelope.to == leaver);
        let try_leave = |script: &mut Script| {
            for _ in 0..3_000 {
                script.request_leave(leaver, margin, SlotSet::default());
                script.run_for(Duration::from_millis(1));
                deliver_held_in_version(script, version, |_| true);
            }
            !script.is_alive(leaver)
        };
        assert!(!try_leave(&mut script), "version {version}: the member left without margin {margin}");
        repair_blocks.into_iter().for_each(|rule| _ = script.remove_rule(rule));
        assert!(try_leave(&mut script), "version {version}: the member stays after the repair");
    }
}

#[test]
fn a_leave_that_has_waited_for_its_margin_checks_the_tags_again() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let (leaver, first, second) = (initial_members[0], initial_members[1], initial_members[2]);
    script.corrupt(first, SECTOR, Corruption::FlipBit(SHARD_BIT));
    let repair_block = script.drop_messages(move |envelope| {
        envelope.to == first && envelope.get_kind() == MessageKind::FetchReply
    });
    assert_eq!(request_leaves(&mut script, &[leaver], 2, SlotSet::default()), 0);
    script.corrupt(second, SECTOR, Corruption::FlipBit(SHARD_BIT));
    block_repair(&mut script, second);
    script.remove_rule(repair_block);
    assert_eq!(request_leaves(&mut script, &[leaver], 2, SlotSet::default()), 0);
    assert_eq!(script.get_status(first).damaged_count, 0);
}

#[test]
fn a_lost_sector_blocks_no_leave_and_hides_no_other_damage() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.declare_sector_lost(0, SECTOR);
    initial_members[1..5]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    assert_eq!(request_leaves(&mut script, &initial_members[12..], 2, SlotSet::default()), 1);
    assert!(script.get_status(initial_members[1]).has_only_lost_sectors);

    script.corrupt(initial_members[1], SECTOR + 1, Corruption::FlipBit(SHARD_BIT));
    block_repair(&mut script, initial_members[1]);
    assert_eq!(request_leaves(&mut script, &initial_members[..1], 1, SlotSet::default()), 0);
    assert!(!script.get_status(initial_members[1]).has_only_lost_sectors);
    // The request must expire, because the repair restores its margin.
    script.run_for(SETTLING_TIME);
    assert!(script.is_alive(initial_members[0]));
    script.write(writer, SECTOR, V2);
    script.resume_service(Written(V2));
}
