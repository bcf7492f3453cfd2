//! Damage that a new member meets while it fills its table does not outlast the repair.

use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::message::Body;
use ramvault_protocol::{PrefillKind, PrefillStage, Role};
use ramvault_simulator::ReadValue::{Corrupt, Written};
use ramvault_simulator::{Cluster, Corruption, FIRST_RELEASE, MessageKind, NodeId};
use rand::{RngExt, SeedableRng};

use crate::script::*;

fn finish_handover(script: &mut Script, slot: usize, successor: NodeId) {
    let incumbent = script.get_members(0)[slot];
    script.request_handover(incumbent, 0);
    script.wait_until_role(successor, Role::Voter);
    script.set_route(0, slot, successor);
}

/// Isolates slot 12 during a write that no writer can resend. Returns that member.
fn create_laggard(script: &mut Script) -> NodeId {
    let (writer, laggard) = (script.writer, script.initial_members[12]);
    script.isolate(&[laggard]);
    script.write(writer, 1, V1);
    script.run_for(SETTLING_TIME);
    script.kill(writer);
    laggard
}

/// The laggard needs the successors' logs, because the 4 remaining initial members are fewer than a decode quorum.
#[test]
fn successors_that_copied_a_corrupt_cell_serve_catch_up() {
    for (data_count, parity_count) in [(10, 3), (7, 6)] {
        let geometry = Geometry::new(data_count, parity_count, 32).unwrap();
        let mut script = Script::start_with(|config| config.geometry = geometry);
        let initial_members = script.initial_members.clone();
        create_laggard(&mut script);
        for (slot, &incumbent) in initial_members[..8].iter().enumerate() {
            script.corrupt(incumbent, SECTOR, Corruption::FlipBit(SHARD_BIT));
            let successor = script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Successor);
            finish_handover(&mut script, slot, successor);
            let status = script.get_status(successor);
            assert_eq!((status.counters.repairs, status.damaged_count), (1, 0));
        }
        script.run_for(SETTLING_TIME);
        initial_members[8..11].iter().for_each(|&member| script.kill(member));
        assert!(!script.has_exceeded_limit(0));
        script.resume_service(Written(V1));
    }
}

/// Replaces slots 0 to 7 while too few cells of `SECTOR` are intact to name its version.
fn refill_without_a_version(script: &mut Script) {
    let initial_members = script.initial_members.clone();
    script.declare_sector_lost(0, SECTOR);
    initial_members[..8]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    for slot in 0..8 {
        let joiner = script.cycle_member(slot);
        assert_eq!(script.get_status(joiner).damaged_count, 1);
    }
}

#[test]
fn joiners_serve_catch_up_once_a_sector_of_unknown_version_is_overwritten() {
    let mut script = Script::start();
    create_laggard(&mut script);
    refill_without_a_version(&mut script);
    let writer = script.attach(0);
    script.write(writer, SECTOR, V2);
    script.resume_service(Written(V2));
}

#[test]
fn a_successor_is_not_ready_while_a_copied_sector_waits_for_repair() {
    let mut script = Script::start();
    let incumbent = script.initial_members[0];
    script.corrupt(incumbent, SECTOR, Corruption::FlipBit(SHARD_BIT));
    let repairs = script.drop_messages(match_kind(MessageKind::Fetch));
    let successor = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
    let is_ready =
        |cluster: &Cluster| cluster.get_prefill_status(successor).unwrap().stage == PrefillStage::Ready;
    assert!(!script.run_until(SETTLING_TIME, is_ready), "the successor is ready without the sector");
    script.remove_rule(repairs);
    script.wait_until("the successor is ready", is_ready);
}

#[test]
fn a_joiner_does_not_vote_while_a_sector_waits_for_repair() {
    let mut script = Script::start();
    let members = script.initial_members.clone();
    script.declare_sector_lost(0, SECTOR);
    members[1..4].iter().for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    let joiner = script.restart_member(0, 0);
    let repairs =
        script.drop_messages(move |sent| sent.from == joiner && sent.get_kind() == MessageKind::Fetch);
    let is_voter = |cluster: &Cluster| cluster.get_status(joiner).role == Role::Voter;
    assert!(!script.run_until(SETTLING_TIME, is_voter), "the joiner votes without a proof of the loss");
    script.remove_rule(repairs);
    script.wait_until("the joiner votes", is_voter);
}

/// The scrub tells only the incumbent, after the successor has copied the shard.
#[test]
fn a_successor_repairs_a_copied_wrong_shard_that_its_incumbent_has_repaired() {
    for has_expired_hold in [false, true] {
        let mut script = Script::start_with(|config| config.member.scrub_period = Duration::from_secs(20));
        let initial_members = script.initial_members.clone();
        script.corrupt(initial_members[0], SECTOR, Corruption::FlipBitAndRetag(0));
        let successor = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
        script.wait_until("the successor is ready", |cluster| {
            cluster.get_prefill_status(successor).unwrap().stage == PrefillStage::Ready
        });
        assert_eq!(script.get_down_slots(0).len(), 1);
        script.drop_messages(move |envelope| match envelope.get_kind() {
            MessageKind::RepairHint => envelope.to == successor,
            MessageKind::Prefill => has_expired_hold,
            _ => false,
        });
        script.wait_until_healthy(0);
        script.request_handover(initial_members[0], 0);
        script.run_for(SETTLING_TIME);

        script.heal();
        finish_handover(&mut script, 0, successor);
        initial_members[1..4].iter().for_each(|&member| script.kill(member));
        script.resume_service(Written(V1));
    }
}

#[test]
fn a_successor_that_replaces_a_silent_incumbent_repairs_a_copied_wrong_shard() {
    let mut script = Script::start();
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    let copy_shard = |script: &Script, node| list_shards(script, node)[0].bytes.unwrap().to_vec();
    let expected = copy_shard(&script, incumbent);
    script.corrupt(incumbent, SECTOR, Corruption::FlipBitAndRetag(0));
    let successor = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
    script.wait_until("the successor is ready", |cluster| {
        cluster.get_prefill_status(successor).unwrap().stage == PrefillStage::Ready
    });
    script.drop_messages(move |envelope| envelope.from == incumbent && envelope.to == successor);
    assert_eq!(script.read(writer, SECTOR), Written(V1));
    script.run_for(Duration::from_millis(500));
    assert_eq!(copy_shard(&script, incumbent), expected);

    script.kill(incumbent);
    script.wait_until_role(successor, Role::Voter);
    assert!(copy_shard(&script, successor) == expected, "the successor votes with the wrong shard");
}

/// Eight members refuse catch-up, and the logs of the other four do not decode.
#[test]
fn a_sector_of_unknown_version_does_not_keep_a_laggard_from_the_other_sectors() {
    let mut script = Script::start();
    let laggard = create_laggard(&mut script);
    refill_without_a_version(&mut script);
    script.heal();
    script.run_for(SETTLING_TIME);
    let commit = script.get_commit(0);
    assert_eq!(script.get_status(laggard).stable, commit);
    let shards = list_shards(&script, laggard);
    assert!(shards.iter().any(|held| (held.sector.0, held.version) == (1, commit) && held.bytes.is_some()));
}

#[test]
fn a_laggard_catches_up_although_no_peer_knows_the_version_of_a_lost_sector() {
    let mut script = Script::start();
    let laggard = create_laggard(&mut script);
    refill_without_a_version(&mut script);
    (8..12).for_each(|slot| _ = script.cycle_member(slot));
    script.heal();
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(laggard).last, script.get_commit(0), "the laggard has not caught up");
}

const UNKNOWN_SECTORS: [u32; 3] = [SECTOR, 5, 15];

/// The `laggard_count` highest slots miss `V2` in every sector. All others then refill without the versions of
/// `UNKNOWN_SECTORS`.
fn start_without_complete_log(geometry: Geometry, laggard_count: usize, message_bytes: usize) -> Script {
    let mut script = Script::start_with(|config| {
        (config.geometry, config.member.limits.message_bytes) = (geometry, message_bytes)
    });
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (peers, laggards) = initial_members.split_at(SLOT_COUNT - laggard_count);
    script.isolate(laggards);
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(SETTLING_TIME);
    script.kill(writer);
    for sector in UNKNOWN_SECTORS {
        script.declare_sector_lost(0, sector);
        peers.iter().for_each(|&member| script.corrupt(member, sector, Corruption::FlipBit(SHARD_BIT)));
    }
    (0..peers.len()).for_each(|slot| _ = script.cycle_member(slot));
    script.heal();
    script
}

/// Slot 12 misses a write of each of 256 sectors, about 15 large replies per peer. All others then refill.
fn assert_catch_up_of_long_gap(has_lost_sector: bool) {
    let sector_count = 256;
    let mut script = Script::start_with(|config| {
        (config.geometry, config.sector_counts) = (Geometry::new(10, 3, 960).unwrap(), vec![sector_count]);
        config.member.limits.message_bytes = 16 << 10;
    });
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (peers, laggard) = (&initial_members[..12], initial_members[12]);
    script.isolate(&[laggard]);
    (0..sector_count).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(SETTLING_TIME);
    script.kill(writer);
    if has_lost_sector {
        script.declare_sector_lost(0, SECTOR);
        peers.iter().for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    }
    (0..peers.len()).for_each(|slot| _ = script.cycle_member(slot));
    script.heal();
    script.run_for(SETTLING_TIME);
    let status = script.get_status(laggard);
    assert!(status.counters.catch_up_writes > 0, "the catch-up has not started");
    assert_eq!(status.last, script.get_commit(0), "the catch-up has not finished within SETTLING_TIME");
}

#[test]
fn a_laggard_closes_a_long_gap_after_all_peers_have_refilled() {
    assert_catch_up_of_long_gap(false);
}

#[test]
fn a_laggard_closes_a_long_gap_beside_a_lost_sector() {
    assert_catch_up_of_long_gap(true);
}

fn has_shard(script: &Script, member: NodeId, sector: u32) -> bool {
    list_shards(script, member).iter().any(|held| held.sector.0 == sector && held.bytes.is_some())
}

/// The replies are dropped, repeated and reordered, and an overwrite of one unknown sector races with them.
#[test]
fn laggards_give_up_only_the_sectors_that_no_peer_knows() {
    for seed in 0..24 {
        let geometry = [Geometry::new(10, 3, 32).unwrap(), Geometry::CACHE][seed % 2];
        let mut script = start_without_complete_log(geometry, 1 + seed / 2 % 2, [1, 16, 1 << 16][seed % 3]);
        let (laggard, mut random) =
            (script.initial_members[12], rand_chacha::ChaCha8Rng::seed_from_u64(seed as u64));
        script.hold_messages(match_kind(MessageKind::CatchUpReply));
        let (writer, write_step) = (script.attach(0), random.random_range(0..100));
        for step in 0..200 {
            if step == write_step {
                script.begin_write(writer, SECTOR, V3);
            }
            for envelope in script.take_held(|_| true) {
                for _ in 0..random.random_range(0..3) {
                    script.deliver(envelope.clone());
                }
                if random.random_bool(0.2) {
                    script.send(envelope, Duration::from_millis(random.random_range(0..200)));
                }
            }
            script.run_for(Duration::from_millis(20));
        }
        script.heal();
        script.wait_until_stable(writer);
        script.run_for(SETTLING_TIME);
        for sector in 0..SECTOR_COUNT {
            let is_known = !UNKNOWN_SECTORS[1..].contains(&sector);
            assert_eq!(has_shard(&script, laggard, sector), is_known, "seed {seed}, sector {sector}");
        }
        assert!(script.get_status(laggard).has_only_lost_sectors, "seed {seed}: the laggard lacks a label");
        UNKNOWN_SECTORS[1..].iter().for_each(|&sector| script.write(writer, sector, V2));
        script.get_members(0)[..3].iter().for_each(|&member| script.kill(member));
        script.resume_service_with(|sector| Written(if sector == SECTOR { V3 } else { V2 }));
    }
}

/// The 5 silent peers and the laggard could still name the version.
#[test]
fn a_laggard_keeps_a_sector_that_fewer_than_a_write_quorum_report_as_unknown() {
    let mut script = start_without_complete_log(Geometry::new(10, 3, 32).unwrap(), 1, 1 << 16);
    let (laggard, silent_peers) = (script.initial_members[12], script.get_members(0)[..5].to_vec());
    script.drop_messages(move |envelope| {
        silent_peers.contains(&envelope.from) && matches!(envelope.message.body, Body::UnknownSectors(_))
    });
    script.run_for(SETTLING_TIME);
    assert!(has_shard(&script, laggard, SECTOR));
    script.heal();
    script.run_for(SETTLING_TIME);
    assert!(!has_shard(&script, laggard, SECTOR));
}

#[test]
fn a_laggard_keeps_a_write_that_is_newer_than_the_lists_of_its_peers() {
    let mut script = start_without_complete_log(Geometry::new(10, 3, 32).unwrap(), 1, 1 << 16);
    let laggard = script.initial_members[12];
    let replies =
        script.hold_messages(|envelope| matches!(envelope.message.body, Body::PartialCatchUpReply { .. }));
    let writer = script.attach(0);
    script.run_for(SETTLING_TIME);
    script.write(writer, SECTOR, V3);
    script.run_for(SETTLING_TIME);
    // A repair would hide the loss of the shard.
    script.drop_messages(match_kind(MessageKind::Fetch));
    script.release(replies);
    script.wait_until_stable(writer);
    assert!(has_shard(&script, laggard, SECTOR));
}

#[test]
fn a_laggard_keeps_a_line_whose_label_its_peers_lack() {
    let mut script = start_without_complete_log(Geometry::CACHE, 1, 1 << 16);
    let peers = script.get_members(0)[..12].to_vec();
    // An open repair would restore the labels from the answers that it already has.
    script.drop_messages(|envelope| matches!(envelope.get_kind(), MessageKind::Fetch | MessageKind::CatchUp));
    script.run_for(SETTLING_TIME);
    peers.iter().for_each(|&member| script.drop_label(member, SECTOR));
    script.heal();
    script.run_for(SETTLING_TIME);
    assert!(peers.iter().all(|&member| !script.get_status(member).has_only_lost_sectors));
    assert!(has_shard(&script, script.initial_members[12], SECTOR));
}

/// It can wait for its margin for hours, and its handover checks no cell.
#[test]
fn a_filled_successor_finds_and_repairs_its_corrupt_cell() {
    let scrub_period = Duration::from_secs(4);
    let mut script = Script::start_with(|config| config.member.scrub_period = scrub_period);
    let successor = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
    script.wait_until("the successor is ready", |cluster| {
        cluster.get_prefill_status(successor).unwrap().stage == PrefillStage::Ready
    });
    script.corrupt(successor, SECTOR, Corruption::FlipBit(SHARD_BIT));
    script.run_for(2 * scrub_period);
    assert_eq!(script.get_status(successor).counters.repairs, 1);
    finish_handover(&mut script, 0, successor);
    script.initial_members.clone()[1..4].iter().for_each(|&member| script.kill(member));
    script.resume_service(Written(V1));
}

/// The six other survivors refuse catch-up, and are fewer than a write quorum.
#[test]
fn a_majority_seal_levels_a_laggard_although_no_peer_knows_the_version_of_a_lost_sector() {
    for geometry in [Geometry::new(10, 3, 32).unwrap(), Geometry::CACHE] {
        let mut script = start_without_complete_log(geometry, 1, 1 << 16);
        let (members, commit) = (script.get_members(0), script.get_commit(0));
        let joiners = Vec::from_iter((0..6).map(|slot| script.restart_member(0, slot)));
        script.order_recovery(0, &members[..6]);
        joiners.into_iter().for_each(|joiner| script.wait_until_role(joiner, Role::Voter));
        assert_eq!(script.get_status(members[12]).last, commit);
        let writer = script.attach(0);
        for sector in 0..SECTOR_COUNT {
            assert!(matches!(script.read(writer, sector), Written(V2) | Corrupt), "sector {sector}");
            script.write(writer, sector, V3);
        }
        script.resume_service_with(|_| Written(V3));
    }
}
