//! Every member holds each write's header, which outlasts the body.

use std::time::Duration;

use ramvault_codec::{Geometry, SecretBytes};
use ramvault_protocol::{
    ArrayCommand, ArrayEvent, HeaderReport, Plaintext, PrefillKind, PrefillStage, Role, SectorIndex,
    ShardLocation, Slot, StoredValue,
};
use ramvault_simulator::ReadValue::{Corrupt, Written};
use ramvault_simulator::{Corruption, FIRST_RELEASE, MessageKind, NodeId};

use crate::old_sessions::deliver_held_in_version;
use crate::script::*;

const GEOMETRIES: [Geometry; 2] = [Geometry::STANDARD, Geometry::CACHE];

fn start_script(geometry: Geometry) -> Script {
    Script::start_with(|config| (config.geometry, config.requires_headers) = (geometry, true))
}

fn read_headers(script: &mut Script, sectors: &[u32]) -> Vec<StoredValue> {
    let writer = script.writer;
    let tokens = Vec::from_iter(sectors.iter().map(|&sector| script.begin_header_read(writer, sector)));
    script.wait_until("the reads end", |cluster| {
        tokens.iter().all(|&token| cluster.get_read_value(writer, token).is_some())
    });
    let find_value = |expected_token: &u64| {
        script.iter_events(writer).find_map(|event| match event {
            ArrayEvent::Read { token, result } if token == expected_token => Some(result.clone().unwrap()),
            _ => None,
        })
    };
    tokens.iter().filter_map(find_value).collect()
}

#[track_caller]
fn assert_report(script: &mut Script, expected: HeaderReport) {
    assert_eq!(read_headers(script, &[SECTOR]), [StoredValue::Header(expected)]);
}

fn create_report(value: u64) -> HeaderReport {
    HeaderReport {
        header: Some(u128::from(value).to_le_bytes()),
        is_replicated: true,
        has_enough_shards: true,
    }
}

#[track_caller]
fn assert_all_members_have_one_header(script: &Script) {
    let find_header = |member: NodeId| {
        let mut cells = list_shards(script, member).into_iter();
        cells.find(|held| (held.location, held.sector.0) == (ShardLocation::Table, SECTOR))?.header
    };
    let headers = Vec::from_iter(script.get_members(0).into_iter().map(find_header));
    assert!(headers.iter().all(|header| header.is_some() && *header == headers[0]), "{headers:?}");
}

/// Writes a tombstone with the header `V2` to `SECTOR`.
fn write_tombstone(script: &mut Script) {
    let (writer, header) = (script.writer, (Plaintext::TOMBSTONE_BIT | u128::from(V2)).to_le_bytes());
    let body = std::sync::Arc::new(SecretBytes::zeroed(script.get_config().geometry.body_bytes()).into());
    let writes = [(SectorIndex(SECTOR), Some(Plaintext { header, body }))].into();
    script.submit(writer, ArrayCommand::Write { token: u64::MAX, writes });
    script.wait_until_stable(writer);
}

/// Corrupts one more cell of `SECTOR` than the parity covers.
fn corrupt_beyond_parity(script: &mut Script) {
    script.wait_until_at_rest();
    script.declare_sector_lost(0, SECTOR);
    for member in script.get_members(0).split_off(script.get_config().geometry.data_count() - 1) {
        script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT));
    }
}

#[test]
fn one_request_tells_written_and_discarded_sectors_apart() {
    for geometry in GEOMETRIES {
        let mut script = start_script(geometry);
        let writer = script.writer;
        script.begin_batch(writer, &[(SECTOR, Some(V2)), (SECTOR + 1, None)]);
        script.wait_until_stable(writer);
        script.copy_messages(move |envelope| {
            envelope.from == writer && envelope.get_kind() == MessageKind::Fetch
        });
        let expected = [StoredValue::Header(create_report(V2)), StoredValue::Discarded];
        assert_eq!(read_headers(&mut script, &[SECTOR, SECTOR + 1]), expected);
        assert_eq!(script.iter_held().count(), SLOT_COUNT);
    }
}

#[test]
fn the_header_of_a_lost_body_survives_the_refill_of_every_slot() {
    for geometry in GEOMETRIES {
        let mut script = start_script(geometry);
        corrupt_beyond_parity(&mut script);
        for slot in 0..SLOT_COUNT {
            let joiner = script.restart_member(0, slot);
            script.wait_until_role(joiner, Role::Voter);
        }
        assert_all_members_have_one_header(&script);
        let writer = script.attach(0);
        script.writer = writer;
        assert_eq!(script.read(writer, SECTOR), Corrupt);
        assert_report(&mut script, HeaderReport { has_enough_shards: false, ..create_report(V1) });
    }
}

#[test]
fn a_tombstone_is_readable_without_its_body() {
    for geometry in GEOMETRIES {
        let mut script = start_script(geometry);
        let writer = script.writer;
        write_tombstone(&mut script);
        corrupt_beyond_parity(&mut script);
        assert_eq!(script.read(writer, SECTOR), Written(V2));
    }
}

/// The dead joiner could have the tenth shard, so no loss is proven.
#[test]
fn a_tombstone_of_a_recovered_home_is_readable_while_a_further_member_is_dead() {
    let mut script = start_script(Geometry::STANDARD);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    write_tombstone(&mut script);
    script.wait_until_at_rest();
    let joiners = Vec::from_iter((0..4).map(|slot| script.restart_member(0, slot)));
    // No repair of a joiner proves the loss.
    let receivers = joiners.clone();
    script.drop_messages(move |envelope| {
        receivers.contains(&envelope.to) && envelope.get_kind() == MessageKind::FetchReply
    });
    script.order_recovery(0, &initial_members[..4]);
    joiners.iter().for_each(|&joiner| script.wait_until_role(joiner, Role::Voter));
    script.kill(joiners[0]);
    assert_eq!(script.read(writer, SECTOR), Written(V2));
}

/// Every cell is damaged, and two of three headers are equally corrupt, so no vote could find the right one.
fn catch_up_beside_corrupt_headers() -> Script {
    let mut script = start_script(Geometry::CACHE);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let outage = script.isolate(&initial_members[12..]);
    script.write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(100));
    script.kill(writer);
    script.declare_sector_lost(0, SECTOR);
    script.drop_messages(match_kind(MessageKind::Fetch));
    for (index, &member) in initial_members[..12].iter().enumerate() {
        let corruption =
            if index < 8 { Corruption::FlipHeaderBit(5) } else { Corruption::FlipBit(SHARD_BIT) };
        script.corrupt(member, SECTOR, corruption);
    }
    script.remove_rule(outage);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(initial_members[12]).last, script.get_commit(0));
    script
}

#[test]
fn a_read_returns_the_intact_header_among_corrupt_ones() {
    let mut script = catch_up_beside_corrupt_headers();
    script.heal();
    script.writer = script.attach(0);
    let [StoredValue::Header(report)] = read_headers(&mut script, &[SECTOR])[..] else { panic!("no header") };
    assert_eq!(report.header, create_report(V2).header);
}

/// `journal/bugs/catch-up-copied-a-corrupt-header.md`
#[test]
fn catch_up_stores_no_corrupt_header_under_a_valid_tag() {
    let mut script = catch_up_beside_corrupt_headers();
    let [intact_header, copied_header] = [11, 12].map(|slot| {
        let member = script.initial_members[slot];
        script.get_member_memory(member).copy_cell_anchor(SectorIndex(SECTOR)).1
    });
    assert!(intact_header.is_some());
    assert_eq!(copied_header, intact_header, "the laggard has copied a corrupt header");
}

#[test]
fn catch_up_copies_the_headers_of_committed_and_provisional_writes() {
    for geometry in GEOMETRIES {
        let mut script = start_script(geometry);
        let (writer, holders) = (script.writer, script.initial_members[1..].to_vec());
        script.restrict_writer(writer, &holders);
        script.write(writer, SECTOR, V2);
        script.run_for(SETTLING_TIME);
        assert_all_members_have_one_header(&script);

        script.orphan_write(writer, V3, &holders);
        script.writer = script.attach(0);
        script.wait_until_at_rest();
        assert_all_members_have_one_header(&script);
        assert_report(&mut script, create_report(V3));
    }
}

#[test]
fn a_successor_copies_the_headers_of_its_incumbent() {
    for geometry in GEOMETRIES {
        let mut script = start_script(geometry);
        let incumbent = script.initial_members[0];
        let successor = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
        script.wait_until("the successor is ready", |cluster| {
            cluster.get_prefill_status(successor).is_some_and(|status| status.stage == PrefillStage::Ready)
        });
        script.request_handover(incumbent, 0);
        script.wait_until_role(successor, Role::Voter);
        assert_all_members_have_one_header(&script);
    }
}

#[test]
fn the_scrub_replaces_three_equally_corrupt_headers() {
    for (geometry, is_body_lost) in
        GEOMETRIES.into_iter().flat_map(|geometry| [(geometry, false), (geometry, true)])
    {
        let mut script = Script::start_with(|config| {
            (config.geometry, config.member.scrub_period) = (geometry, Duration::from_secs(600));
        });
        if is_body_lost {
            corrupt_beyond_parity(&mut script);
            let writer = script.writer;
            assert_eq!(script.read(writer, SECTOR), Corrupt);
            script.run_for(SETTLING_TIME);
        }
        for member in script.get_members(0).into_iter().take(3) {
            script.corrupt(member, SECTOR, Corruption::FlipHeaderBit(5));
        }
        script.run_for(Duration::from_secs(1_300));
        assert_all_members_have_one_header(&script);
        assert_report(&mut script, HeaderReport { has_enough_shards: !is_body_lost, ..create_report(V1) });
    }
}

#[test]
fn a_write_of_version_5_clears_the_header() {
    for geometry in GEOMETRIES {
        let mut script = Script::start_with(|config| config.geometry = geometry);
        let writer = script.writer;
        let writes = script.hold_messages(match_kind(MessageKind::Write));
        script.begin_write(writer, SECTOR, V2);
        script.wait_until("every shard is sent", |cluster| cluster.iter_held().count() >= SLOT_COUNT);
        deliver_held_in_version(&mut script, 5, |_| true);
        script.remove_rule(writes);
        script.wait_until_stable(writer);
        let mut cells = script.initial_members.iter().flat_map(|&member| list_shards(&script, member));
        assert!(cells.all(|held| held.sector.0 != SECTOR || held.header.is_none()));
        assert_report(
            &mut script,
            HeaderReport { header: None, is_replicated: false, has_enough_shards: true },
        );
        script.submit(writer, ArrayCommand::ReadLabel { token: u64::MAX, sector: SectorIndex(SECTOR) });
        script.run_for(SETTLING_TIME);
        assert_eq!(script.get_read_value(writer, u64::MAX), Some(Written(V2)));

        assert!(has_headerless_sectors(&script));
        script.write(writer, SECTOR, V2);
        script.wait_until_stable(writer);
        assert_report(&mut script, create_report(V2));
        assert!(!has_headerless_sectors(&script));
    }
}

#[test]
fn members_of_version_5_count_toward_the_quorum_of_a_header() {
    for geometry in GEOMETRIES {
        let mut script = Script::start_with(|config| {
            (config.geometry, config.version_5_slots) = (geometry, (0..9).map(Slot).collect());
        });
        assert_report(&mut script, HeaderReport { is_replicated: false, ..create_report(V1) });
    }
}

/// A member that has never acknowledged has an unknown coverage.
#[test]
fn a_silent_member_does_not_hide_sectors_without_a_header() {
    let mut script = Script::start();
    script.admit_version_5_writes();
    let old_writer = script.start_writer_in_version_5(0);
    script.submit(old_writer, ArrayCommand::Attach { epoch: None });
    script.wait_until("the writer attaches", |cluster| cluster.is_attached(old_writer));
    script.write(old_writer, SECTOR, V2);
    script.wait_until_stable(old_writer);
    let silent_member = script.initial_members[12];
    script.isolate(&[silent_member]);
    script.writer = script.attach(0);
    script.run_for(SETTLING_TIME);
    assert!(has_headerless_sectors(&script) && !get_member_states(&script).has_header_quorum);

    let writer = script.writer;
    script.write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    assert!(!has_headerless_sectors(&script) && get_member_states(&script).has_header_quorum);
}

fn has_headerless_sectors(script: &Script) -> bool {
    get_member_states(script).has_headerless_sectors
}

fn get_member_states(script: &Script) -> ramvault_protocol::MemberStates {
    let mut reports = script.iter_events(script.writer).filter_map(|event| match event {
        ArrayEvent::Members(members) => Some(*members),
        _ => None,
    });
    reports.next_back().unwrap()
}

#[test]
fn a_header_needs_a_read_quorum() {
    let mut script = start_script(Geometry::CACHE);
    let (writer, receivers) = (script.writer, script.initial_members[..9].to_vec());
    script.restrict_writer(writer, &receivers);
    let token = script.begin_header_read(writer, SECTOR);
    script.wait_until("the read ends", |cluster| cluster.get_read_value(writer, token).is_some());
    assert_eq!(script.get_read_value(writer, token), Some(ramvault_simulator::ReadValue::Unavailable));
}

/// The last write is committed on 10 members, of which `loss_count` are lost with the signer.
#[test]
fn headers_survive_four_to_six_losses_beside_a_corrupt_header() {
    for (geometry, loss_count) in
        GEOMETRIES.into_iter().flat_map(|geometry| [4, 5, 6].map(|count| (geometry, count)))
    {
        let mut script = start_script(geometry);
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        script.write(writer, SECTOR + 1, V3);
        script.wait_until_at_rest();
        let partition = script.isolate(&initial_members[10..]);
        script.write(writer, SECTOR, V2);
        script.kill(writer);
        script.corrupt(initial_members[6], SECTOR + 1, Corruption::FlipHeaderBit(5));
        let joiners = Vec::from_iter((0..loss_count).map(|slot| script.restart_member(0, slot)));
        script.remove_rule(partition);
        script.order_recovery(0, &initial_members[..loss_count]);
        joiners.into_iter().for_each(|joiner| script.wait_until_role(joiner, Role::Voter));
        assert_all_members_have_one_header(&script);
        let writer = script.attach(0);
        let tokens = [SECTOR, SECTOR + 1].map(|sector| script.begin_header_read(writer, sector));
        script.run_for(SETTLING_TIME);
        let values = tokens.map(|token| script.get_read_value(writer, token));
        assert_eq!(values, [Some(Written(V2)), Some(Written(V3))], "{geometry:?}, loss_count {loss_count}");
    }
}
