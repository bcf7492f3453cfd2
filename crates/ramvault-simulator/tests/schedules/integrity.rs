//! A corrupt shard is never returned or copied, and is repaired.

use std::time::Duration;

use ramvault_codec::{ErasureCode, Geometry, StripeId};
use ramvault_protocol::{CellLayout, Role};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{ClusterConfig, Corruption, MessageKind};

use crate::script::*;

/// Flipping it makes the version far newer than any real one.
const VERSION_BIT: usize = 8 * CellLayout::VERSION.start + 40;

/// Nothing reads a parity shard of a healthy array but the scrub.
fn shorten_scrub_period(config: &mut ClusterConfig) {
    config.member.scrub_period = Duration::from_secs(4);
}

/// Jepsen's analysis of NATS 2.12.1: corruption on a minority lost writes.
#[test]
fn a_refill_does_not_copy_a_corrupt_shard_or_version_from_its_first_source() {
    for bit in [SHARD_BIT, VERSION_BIT] {
        let mut script = Script::start();
        let source = script.initial_members[1];
        script.corrupt(source, SECTOR, Corruption::FlipBit(bit));
        let joiner = script.cycle_member(0);
        assert_eq!(script.get_status(source).counters.bad_tags, 1);
        assert_eq!(script.get_status(joiner).counters.undecodable_writes, 0);
        script.wait_until_at_rest();
        assert_eq!(script.get_status(source).counters.repairs, 1);
        // The repaired shard and the refilled one are now both needed.
        script.initial_members.clone()[2..5].iter().for_each(|&member| script.kill(member));
        script.resume_service(Written(V1));
    }
}

/// OpenIO 2119: a rebuild gave up when one of its first sources was damaged.
#[test]
fn a_refill_replaces_whichever_source_is_damaged() {
    let mut script = Script::start();
    for source in script.initial_members.clone().into_iter().skip(1).take(10) {
        script.corrupt(source, SECTOR, Corruption::FlipBit(SHARD_BIT));
        let joiner = script.cycle_member(0);
        assert_eq!(script.get_status(source).counters.bad_tags, 1);
        assert_eq!(script.get_status(joiner).counters.undecodable_writes, 0);
        script.wait_until_at_rest();
    }
    script.resume_service(Written(V1));
}

/// Signal's SVR2 defends against the rollback of live memory.
#[test]
fn stale_and_misplaced_shards_with_valid_tags_are_treated_as_corrupt() {
    for attack in ["old shard", "other sector", "other array"] {
        let mut script = Script::start_with(shorten_scrub_period);
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let twin = script.create_array(SECTOR_COUNT);
        let twin_writer = script.attach(twin);
        script.write(twin_writer, SECTOR, V3);
        script.wait_until_stable(twin_writer);
        let donors = if attack == "other array" { script.get_members(twin) } else { initial_members.clone() };
        let cells = [0, 1, 2].map(|slot| script.copy_cell(donors[slot], SECTOR));
        script.write(writer, SECTOR, V2);
        script.wait_until_at_rest();

        for (&target, cell) in initial_members.iter().zip(cells) {
            let corruption =
                if attack == "other sector" { Corruption::SwapWith(1) } else { Corruption::Replace(cell) };
            script.corrupt(target, SECTOR, corruption);
        }
        assert_eq!(script.get_down_slots(0).len(), 3, "{attack}");
        assert_eq!(script.read(writer, SECTOR), Written(V2), "{attack}");
        script.wait_until_at_rest();
        assert!(
            initial_members[..3].iter().all(|&target| script.get_status(target).counters.repairs > 0),
            "{attack}"
        );
        initial_members[3..6].iter().for_each(|&member| script.kill(member));
        script.resume_service(Written(V2));
    }
}

/// HDFS-14768: a parity block of zeros was used by later rebuilds, which spread the damage.
#[test]
fn a_zeroed_parity_shard_does_not_spread_through_later_refills() {
    // With its header zeroed too, the cell claims that the sector was never written.
    for first_zeroed_byte in [CellLayout::HEADER_BYTES, 0] {
        let mut script = Script::start_with(shorten_scrub_period);
        let target = script.initial_members[10];
        let mut cell = script.copy_cell(target, SECTOR);
        cell[first_zeroed_byte..].fill(0);
        for slot in 0..10 {
            script.corrupt(target, SECTOR, Corruption::Replace(cell.clone()));
            let joiner = script.cycle_member(slot);
            assert_eq!(script.get_status(joiner).counters.undecodable_writes, 0);
            script.wait_until_at_rest();
        }
        assert_eq!(script.get_status(target).counters.repairs, 10);
        script.resume_service(Written(V1));
    }
}

/// ISA-L 10: one set of survivors gave a singular matrix, and the caller returned wrong data.
#[test]
fn every_set_of_ten_survivors_decodes() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members, version) =
        (script.writer, script.initial_members.clone(), script.get_next_version());
    let recording = script.copy_messages(move |envelope| carries_entry(envelope, version));
    script.write(writer, SECTOR, V2);
    script.wait_until_at_rest();

    // The reported set includes a spare, so it is decoded from the shards that the writer sent.
    let writes = script.remove_rule(recording);
    let shards = extract_shards(&script, &writes, SECTOR, version);
    let survivors = [0, 1, 2, 3, 4, 6, 7, 10, 12, 15].map(|index| (index, &shards[&index][..]));
    let mut code = ErasureCode::new(script.get_config().geometry);
    let stripe = code.decode(StripeId { sector: SECTOR, version: version.0 }, &survivors).unwrap();
    assert_eq!(stripe.as_bytes(), Vec::from_iter((0..10).flat_map(|index| shards[&index].clone())));

    for lost_slots in (0_u16..1 << SLOT_COUNT).filter(|slots| slots.count_ones() == 3) {
        let lost = Vec::from_iter(
            (0..SLOT_COUNT).filter(|slot| lost_slots >> slot & 1 == 1).map(|slot| initial_members[slot]),
        );
        let partition = script.isolate(&lost);
        assert_eq!(script.read(writer, SECTOR), Written(V2), "without {lost:?}");
        script.remove_rule(partition);
    }
    script.resume_service(Written(V2));
}

/// A member cannot store a late write over a cell with a bad tag. If it then left that write out of a
/// catch-up reply, the requester would take it for superseded and keep the older shard.
#[test]
fn a_damaged_cell_does_not_make_a_peer_skip_a_write() {
    let mut script = Script::start_with(|config| {
        (config.writer.tail_limit, config.writer.late_member_margin) = (0, SLOT_COUNT)
    });
    let initial_members = script.initial_members.clone();
    let (laggard, damaged) = (initial_members[0], initial_members[12]);
    let partition = script.isolate(&[laggard]);
    script.deliver_late_write_over_damage(damaged);

    // The damaged member is one of only six peers that answer.
    let silent = initial_members[1..7].to_vec();
    script.drop_messages(move |envelope| envelope.to == laggard && silent.contains(&envelope.from));
    script.hold_messages(move |envelope| envelope.get_kind() == MessageKind::CatchUpReply);
    script.remove_rule(partition);
    script.wait_until_held("the damaged member answers", |held| held.from == damaged);
    script.deliver_held(|held| held.from == damaged);
    script.run_for(Duration::from_millis(1));
    script.deliver_held(|_| true);
    let status = script.get_status(laggard);
    assert_eq!(
        (status.role, status.counters.catch_up_skips, status.counters.catch_up_writes),
        (Role::Voter, 0, 2)
    );
    script.resume_service(Written(V2));
}

/// The counter refuses such a copy until the commit. After it, only the missing tag does.
#[test]
fn a_copy_of_a_provisional_cell_is_never_valid_in_the_table() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.orphan_write(writer, V2, &initial_members);
    let provisional_cell = script.copy_log_cells(initial_members[0], SECTOR).swap_remove(0);
    script.wait_until_at_rest();
    script.corrupt(initial_members[0], SECTOR, Corruption::Replace(provisional_cell));
    assert!(list_shards(&script, initial_members[0]).iter().any(|held| !held.is_valid));
    script.resume_service(Written(V2));
}

/// A discard has no header, whose mask would make the copy's tag invalid too.
#[test]
fn a_copy_of_a_provisional_cell_without_a_header_is_never_valid_in_the_table() {
    let mut script = Script::start();
    let (writer, member) = (script.writer, script.initial_members[0]);
    script.begin_batch(writer, &[(SECTOR, None)]);
    script.wait_until("the discard is stored", |cluster| cluster.get_status(member).provisional_count == 1);
    let provisional_cell = script.copy_log_cells(member, SECTOR).swap_remove(0);
    script.wait_until_at_rest();
    script.corrupt(member, SECTOR, Corruption::Replace(provisional_cell));
    assert!(list_shards(&script, member).iter().any(|held| !held.is_valid), "the copy has a valid tag");
    script.resume_service(ramvault_simulator::ReadValue::Discarded);
}

/// No write of the volume's sectors needs to reach a free line, so only a repair ends its damage.
#[test]
fn a_free_line_is_repaired_from_its_labels_although_every_cell_is_corrupt() {
    let mut script = Script::start_with(|config| config.geometry = Geometry::CACHE);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.begin_batch(writer, &[(SECTOR, None)]);
    script.wait_until_stable(writer);
    script.declare_sector_lost(0, SECTOR);
    initial_members
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(VERSION_BIT)));
    script.begin_read(writer, SECTOR);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.sum_counter(|counters| counters.repairs), SLOT_COUNT as u64);
    script.resume_service(ramvault_simulator::ReadValue::Discarded);
}
