//! No number of old or zeroed cells brings a value back, although their tags are valid or not needed.

use ramvault_protocol::{CellLayout, SectorIndex, ShardLocation};
use ramvault_simulator::ReadValue::{Corrupt, Written};
use ramvault_simulator::{Corruption, NodeId, ReadValue};

use crate::script::*;

fn copy_cells(script: &mut Script, members: &[NodeId]) -> Vec<Vec<u8>> {
    members.iter().map(|&member| script.copy_cell(member, SECTOR)).collect()
}

/// Puts `cells` into the tables of the first initial members, and returns what a new signer reads.
fn read_after_replacing_cells(script: &mut Script, cells: Vec<Vec<u8>>) -> ReadValue {
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.declare_sector_lost(0, SECTOR);
    script.kill(writer);
    for (member, cell) in initial_members.into_iter().zip(cells) {
        script.corrupt(member, SECTOR, Corruption::Replace(cell));
    }
    let successor = script.attach(0);
    script.read(successor, SECTOR)
}

fn overwrite_and_resume_service(mut script: Script) {
    let writer = script.attach(0);
    script.write(writer, SECTOR, V3);
    script.resume_service(Written(V3));
}

#[test]
fn zeroed_cells_are_not_read_as_never_written() {
    for member_count in [10, SLOT_COUNT] {
        let mut script = Script::start();
        let zeros = vec![0; CellLayout::get_cell_bytes(script.get_config().geometry)];
        assert_eq!(read_after_replacing_cells(&mut script, vec![zeros; member_count]), Corrupt);
        overwrite_and_resume_service(script);
    }
}

#[test]
fn old_cells_on_ten_members_do_not_roll_a_sector_back() {
    for member_count in [10, SLOT_COUNT] {
        let mut script = Script::start();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let old_cells = copy_cells(&mut script, &initial_members[..member_count]);
        script.write(writer, SECTOR, V2);
        script.wait_until_at_rest();
        assert_eq!(read_after_replacing_cells(&mut script, old_cells), Corrupt);
        overwrite_and_resume_service(script);
    }
}

/// `journal/bugs/old-cell-with-its-counter.md`
#[test]
#[should_panic(expected = "has applied 2, but holds version 1 of sector 0")]
fn an_old_cell_with_its_old_counter_does_not_roll_a_sector_back() {
    let mut script = Script::start();
    let (writer, members, sector) = (script.writer, script.initial_members.clone(), SectorIndex(SECTOR));
    let old_cells = copy_cells(&mut script, &members);
    let anchors =
        Vec::from_iter(members.iter().map(|&id| script.get_member_memory(id).copy_cell_anchor(sector)));
    script.write(writer, SECTOR, V2);
    script.wait_until_at_rest();
    for (&member, anchor) in members.iter().zip(anchors) {
        script.get_member_memory(member).replace_cell_anchor(sector, anchor);
    }
    assert_eq!(read_after_replacing_cells(&mut script, old_cells), Corrupt);
}

/// A member that took the table's counter from the bytes of the provisional cell would accept the old cell again.
#[test]
fn old_cells_put_over_provisional_cells_do_not_roll_a_sector_back() {
    for is_zeroed in [false, true] {
        let mut script = Script::start();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let mut old_cells = copy_cells(&mut script, &initial_members);
        old_cells.iter_mut().filter(|_| is_zeroed).for_each(|cell| cell.fill(0));
        script.declare_sector_lost(0, SECTOR);
        script.write(writer, SECTOR, V2);
        for (&member, cell) in initial_members.iter().zip(&old_cells) {
            assert_eq!(script.get_status(member).provisional_count, 1);
            script.corrupt(member, SECTOR, Corruption::ReplaceLog(cell.clone()));
        }
        script.wait_until_stable(writer);
        assert_eq!(read_after_replacing_cells(&mut script, old_cells), Corrupt);
        overwrite_and_resume_service(script);
    }
}

/// A member skips a late write over a damaged cell. The host then undoes the damage.
#[test]
fn a_cell_that_missed_a_write_while_damaged_stays_invalid() {
    let mut script = Script::start();
    let member = script.initial_members[0];
    let old_cell = script.copy_cell(member, SECTOR);
    script.deliver_late_write_over_damage(member);

    script.corrupt(member, SECTOR, Corruption::Replace(old_cell));
    let shards = list_shards(&script, member);
    let cell = shards.iter().find(|held| (held.location, held.sector.0) == (ShardLocation::Table, SECTOR));
    assert!(!cell.unwrap().is_valid);
    script.resume_service(Written(V2));
}

/// Neither cell has a header, whose mask would also reveal the older one.
#[test]
fn the_cell_of_an_earlier_discard_is_detected_by_its_counter() {
    let mut script = Script::start();
    let (writer, member) = (script.writer, script.initial_members[0]);
    let mut cells = Vec::new();
    for _ in 0..2 {
        script.begin_batch(writer, &[(SECTOR, None)]);
        script.wait_until_stable(writer);
        cells.push(script.copy_cell(member, SECTOR));
    }
    script.corrupt(member, SECTOR, Corruption::Replace(cells.remove(0)));
    assert_eq!(script.read(writer, SECTOR), ReadValue::Discarded);
    script.wait_until_healthy(0);
    assert_eq!(script.get_status(member).counters.bad_tags, 1);
}
