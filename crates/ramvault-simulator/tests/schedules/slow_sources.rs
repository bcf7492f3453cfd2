//! A slow member is not down, so no hint or timeout may give up on the shards that it holds.

use std::time::Duration;

use ramvault_protocol::{CellLayout, Role, Slot};
use ramvault_simulator::ReadValue::{Corrupt, Written};
use ramvault_simulator::{Corruption, MessageKind, NodeId, RuleId};

use crate::old_sessions::deliver_held_in_version;
use crate::script::*;

const SHARD_BIT: usize = 8 * CellLayout::HEADER_BYTES;

/// Restarts slots 10 to 12. Their links to `observers` fail just before their last range arrives.
fn refill_three_slots(script: &mut Script, observers: &[NodeId]) -> Vec<NodeId> {
    let (joiners, rules): (Vec<_>, Vec<_>) =
        (10..13).map(|slot| script.pause_refill(slot, SECTOR_COUNT - 1)).unzip();
    script.run_for(Duration::from_secs(2));
    let (senders, receivers) = (joiners.clone(), observers.to_vec());
    script
        .drop_messages(move |envelope| senders.contains(&envelope.from) && receivers.contains(&envelope.to));
    rules.into_iter().for_each(|rule| script.release(rule));
    joiners.iter().for_each(|&joiner| script.wait_until_role(joiner, Role::Voter));
    script.run_for(Duration::from_millis(100));
    assert!(script.get_down_slots(0).is_empty());
    joiners
}

fn run_repair_hold_schedule(has_recent_refill: bool) {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let laggards = initial_members[5..10].to_vec();
    let slow_holders = if has_recent_refill {
        refill_three_slots(&mut script, &laggards)
    } else {
        initial_members[10..].to_vec()
    };

    // V2 commits on slots 0 to 4 and 10 to 12.
    let version = script.get_next_version();
    let receivers = laggards.clone();
    script
        .drop_messages(move |envelope| carries_entry(envelope, version) && receivers.contains(&envelope.to));
    let senders = slow_holders.clone();
    let peer_delay =
        script.drop_messages(move |envelope| senders.contains(&envelope.from) && envelope.to != writer);
    let catch_up_delay = script.drop_messages(match_kind(MessageKind::CatchUp));
    script.write(writer, SECTOR, V2);
    script
        .wait_until("slot 0 applies V2", |cluster| cluster.get_status(initial_members[0]).commit == version);
    script.corrupt(initial_members[0], SECTOR, Corruption::FlipBit(SHARD_BIT));
    script.remove_rule(catch_up_delay);
    script.run_for(SETTLING_TIME);
    assert!(!script.has_exceeded_limit(0));
    assert!(laggards.iter().all(|&laggard| script.get_member(laggard).is_damaged()));
    assert!(script.get_status(initial_members[1]).stable < version);

    script.remove_rule(peer_delay);
    script.heal();
    script.run_for(SETTLING_TIME);
    assert_eq!(script.read(writer, SECTOR), Written(V2));
}

#[test]
fn one_flipped_bit_and_three_slow_initial_members_keep_an_acknowledged_write() {
    run_repair_hold_schedule(false);
}

#[test]
fn one_flipped_bit_and_three_slow_refilled_voters_keep_an_acknowledged_write() {
    run_repair_hold_schedule(true);
}

fn run_forced_level_schedule(has_recent_refill: bool) {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let slow_voters = if has_recent_refill {
        refill_three_slots(&mut script, &initial_members[..10])
    } else {
        initial_members[10..].to_vec()
    };
    script.isolate(&slow_voters);
    script.orphan_write(writer, V2, &initial_members[..5]);
    script.corrupt(initial_members[0], SECTOR, Corruption::FlipLogBit(SHARD_BIT));
    script.run_for(Duration::from_secs(60));
    assert!(!script.has_exceeded_limit(0));
    script.heal();
    script.run_for(SETTLING_TIME);
    let successor = script.attach(0);
    let value = script.read(successor, SECTOR);
    assert!([Written(V1), Written(V2)].contains(&value), "the read gave {value:?}");
}

#[test]
fn a_damaged_orphan_and_three_slow_initial_members_keep_the_committed_value() {
    run_forced_level_schedule(false);
}

#[test]
fn a_damaged_orphan_and_three_slow_refilled_voters_keep_the_committed_value() {
    run_forced_level_schedule(true);
}

/// One slot restarts at a time, and the next only once all 13 members vote, as `ramvault upgrade` does.
#[test]
fn one_flipped_bit_survives_a_rolling_restart_with_two_slow_sources() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let slow_sources = initial_members[11..].to_vec();
    script.drop_messages(move |envelope| {
        envelope.get_kind() == MessageKind::FetchReply
            && slow_sources.contains(&envelope.from)
            && envelope.to != writer
    });
    script.corrupt(initial_members[0], SECTOR, Corruption::FlipBit(SHARD_BIT));
    for slot in 1..4 {
        let member = script.restart_member(0, slot);
        if !script
            .run_until(Duration::from_secs(30), |cluster| cluster.get_status(member).role == Role::Voter)
        {
            break;
        }
        let members = script.get_members(0);
        assert!(members.iter().all(|&node| script.get_status(node).role == Role::Voter));
    }
    let joiner = script.get_status(script.get_members(0)[1]);
    assert_eq!((joiner.role, joiner.damaged_count), (Role::Refilling, 1));
    script.heal();
    script.run_for(SETTLING_TIME);
    assert_eq!(script.read(writer, SECTOR), Written(V1));
}

/// Restarts slot 1 while only 9 intact sources of `SECTOR` answer. Returns the joiner and the rule that delays two more.
fn start_joiner_without_a_shard(script: &mut Script) -> (NodeId, RuleId) {
    let slow_sources = script.initial_members[11..].to_vec();
    let delay = script.drop_messages(move |envelope| {
        envelope.get_kind() == MessageKind::FetchReply && slow_sources.contains(&envelope.from)
    });
    let source = script.initial_members[0];
    script.corrupt(source, SECTOR, Corruption::FlipBit(SHARD_BIT));
    let joiner = script.restart_member(0, 1);
    script.run_for(SETTLING_TIME);
    let status = script.get_status(joiner);
    assert_eq!(
        (status.role, status.refilled_range_count, status.damaged_count),
        (Role::Refilling, status.range_count, 1)
    );
    (joiner, delay)
}

/// At most two slots are down at a time, yet one gather sees four without the sector.
#[test]
fn damage_that_moves_between_the_answers_of_one_gather_proves_no_loss() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let (joiner, delay) = start_joiner_without_a_shard(&mut script);
    let fetches = script
        .hold_messages(move |envelope| envelope.from == joiner && envelope.get_kind() == MessageKind::Fetch);
    script.run_for(SETTLING_TIME);
    script.set_clock_frozen(joiner, true);
    script.remove_rule(delay);
    script.wait_until("slot 0 is repaired", |cluster| !cluster.get_member(initial_members[0]).is_damaged());

    for &source in &initial_members[2..5] {
        script.corrupt(source, SECTOR, Corruption::FlipBit(SHARD_BIT));
        assert!(script.deliver_held(|held| held.to == source) > 0);
        script
            .wait_until("the source is repaired", |cluster| cluster.get_status(source).counters.repairs == 1);
    }
    script.deliver_held(|_| true);
    script.run_for(Duration::from_millis(10));
    assert_eq!(script.get_status(joiner).role, Role::Refilling);

    script.set_clock_frozen(joiner, false);
    script.release(fetches);
    script.wait_until_role(joiner, Role::Voter);
    assert!(!script.get_member(joiner).is_damaged() && !script.has_exceeded_limit(0));
    script.resume_service(Written(V1));
}

/// Eight intact shards and the dead slot's are fewer than ten.
#[test]
fn a_lost_sector_does_not_make_a_joiner_wait_for_a_dead_slot() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.declare_sector_lost(0, SECTOR);
    initial_members[..3]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    script.kill(initial_members[12]);
    let joiner = script.cycle_member(3);
    assert_eq!(script.get_status(joiner).damaged_count, 1);
    assert_eq!(script.read(writer, SECTOR), Corrupt);
    script.write(writer, SECTOR, V2);
    script.resume_service(Written(V2));
}

#[test]
fn joiners_do_not_wait_for_each_others_shards_of_a_lost_sector() {
    let mut script = Script::start();
    let writer = script.writer;
    script.declare_sector_lost(0, SECTOR);
    let source = script.initial_members[0];
    script.corrupt(source, SECTOR, Corruption::FlipBit(SHARD_BIT));
    for joiner in [1, 2, 3].map(|slot| script.restart_member(0, slot)) {
        script.wait_until_role(joiner, Role::Voter);
        assert_eq!(script.get_status(joiner).damaged_count, 1);
    }
    script.write(writer, SECTOR, V2);
    script.resume_service(Written(V2));
}

/// The joiner's repair waits for slot 12, whose replacement waits for a forced level, which needs the joiner.
#[test]
fn a_joiner_that_waits_for_a_dead_slot_does_not_block_its_replacement() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.declare_sector_lost(0, SECTOR);
    script.kill(initial_members[12]);
    initial_members[9..11]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    let joiner = script.restart_member(0, 11);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(joiner).role, Role::Refilling);

    script.orphan_write(writer, V2, &initial_members[..7]);
    initial_members[..3]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipLogBit(SHARD_BIT)));
    let replacement = script.start_member(0, 12);
    script.wait_until_role(replacement, Role::Voter);
    script.wait_until_role(joiner, Role::Voter);
    let successor = script.attach(0);
    assert_eq!(script.read(successor, SECTOR), Corrupt);
    script.write(successor, SECTOR, V3);
    script.resume_service(Written(V3));
}

/// Clones ask for the slots of three slow members. The level that would replace them is forced, and abandoned.
#[test]
fn a_forced_level_that_is_not_decided_keeps_the_committed_value() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let partition = script.isolate(&initial_members[10..]);
    script.orphan_write(writer, V2, &initial_members[..5]);
    script.corrupt(initial_members[0], SECTOR, Corruption::FlipLogBit(SHARD_BIT));
    let leveled = script.drop_messages(match_kind(MessageKind::Leveled));
    let clones = [10, 11, 12].map(|slot| script.start_member(0, slot));
    script.wait_until("the others store the orphan without shards", |cluster| {
        initial_members[5..10].iter().all(|&member| cluster.get_status(member).provisional_count == 1)
    });

    for (slot, clone) in (10..).zip(clones) {
        script.kill(clone);
        script.set_route(0, slot, initial_members[slot]);
    }
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    script.remove_rule(leveled);
    script.run_for(SETTLING_TIME);
    assert!(initial_members.iter().all(|&member| script.get_status(member).role == Role::Voter));
    script.resume_service(Written(V1));
}

/// The same three sources are repaired and corrupted again between their answers to two gathers.
#[test]
fn damage_that_recurs_in_a_second_gather_proves_no_loss() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let (joiner, delay) = start_joiner_without_a_shard(&mut script);
    script
        .hold_messages(move |envelope| envelope.from == joiner && envelope.get_kind() == MessageKind::Fetch);
    script.remove_rule(delay);
    script.wait_until("slot 0 is repaired", |cluster| !cluster.get_member(initial_members[0]).is_damaged());
    // The new record restarts the joiner's repair.
    script.attach(0);
    script.run_for(Duration::from_millis(1));
    let segment = script.get_record(0).segment;
    script.take_held(|held| held.message.segment < segment);

    for _ in 0..2 {
        answer_with_moving_damage(&mut script, &initial_members[2..5]);
        assert_eq!(script.get_status(joiner).role, Role::Refilling);
    }
    assert!(!script.has_exceeded_limit(0));
    script.resume_service(Written(V1));
}

#[test]
fn damage_that_recurs_in_a_second_read_is_not_reported_as_corrupt() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script
        .hold_messages(move |envelope| envelope.from == writer && envelope.get_kind() == MessageKind::Fetch);
    let token = script.begin_read(writer, SECTOR);
    script.wait_until_held("the writer asks", |_| true);
    for _ in 0..2 {
        answer_with_moving_damage(&mut script, &initial_members[..4]);
    }
    script.heal();
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_read_value(writer, token), Some(Written(V1)));
}

#[test]
fn damage_that_recurs_on_members_of_every_version_is_not_reported_as_corrupt() {
    for version in [5, 6] {
        let mut script = Script::start();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        // Otherwise the oracle panics first, and its message does not name the version.
        script.declare_sector_lost(0, SECTOR);
        script.hold_messages(move |envelope| {
            envelope.involves_any(&[writer])
                && matches!(envelope.get_kind(), MessageKind::Fetch | MessageKind::FetchReply)
        });
        let token = script.begin_read(writer, SECTOR);
        for _ in 0..2 {
            script.run_for(Duration::from_millis(500));
            for &source in &initial_members[..4] {
                answer_with_damage(&mut script, source);
            }
            script.deliver_held(|held| held.from == writer);
            script.run_for(Duration::from_millis(1));
            deliver_held_in_version(&mut script, version, |held| held.to == writer);
        }
        script.heal();
        script.run_for(SETTLING_TIME);
        let value = script.get_read_value(writer, token);
        assert_eq!(value, Some(Written(V1)), "version {version}: an intact sector was not read");
    }
}

#[test]
fn a_sector_that_members_of_version_5_have_given_up_is_reported_as_corrupt() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.declare_sector_lost(0, SECTOR);
    initial_members[..4]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    script.hold_messages(move |envelope| envelope.to == writer);
    let token = script.begin_read(writer, SECTOR);
    for _ in 0..500 {
        script.run_for(Duration::from_millis(1));
        deliver_held_in_version(&mut script, 5, |_| true);
    }
    assert_eq!(script.get_read_value(writer, token), Some(Corrupt));
}

fn answer_with_damage(script: &mut Script, source: NodeId) {
    script.corrupt(source, SECTOR, Corruption::FlipBit(SHARD_BIT));
    assert!(script.deliver_held(|held| held.to == source) > 0);
    script.wait_until("the source reads its cell", |cluster| cluster.get_member(source).is_damaged());
    script.wait_until("the source is repaired", |cluster| !cluster.get_member(source).is_damaged());
}

/// Delivers the held requests. Each of `sources` has a corrupt cell only while it answers.
fn answer_with_moving_damage(script: &mut Script, sources: &[NodeId]) {
    for &source in sources {
        answer_with_damage(script, source);
    }
    script.deliver_held(|_| true);
    script.run_for(Duration::from_millis(1));
}

/// The repair needs a read quorum, which only the vote of a joiner that waits for it can restore.
#[test]
fn a_fourth_loss_beside_joiners_that_wait_for_a_repair_costs_only_that_sector() {
    for joiner_count in [1, 2] {
        let mut script = Script::start();
        let initial_members = script.initial_members.clone();
        script.declare_sector_lost(0, SECTOR);
        script.corrupt(initial_members[3], SECTOR, Corruption::FlipBit(SHARD_BIT));
        let dead_slots = 9 + joiner_count..SLOT_COUNT;
        dead_slots.clone().skip(1).for_each(|slot| script.kill(initial_members[slot]));
        let joiners = Vec::from_iter((0..joiner_count).map(|slot| script.restart_member(0, slot)));
        script.run_for(SETTLING_TIME);
        for &joiner in &joiners {
            let status = script.get_status(joiner);
            assert_eq!((status.role, status.refilled_range_count), (Role::Refilling, status.range_count));
        }

        dead_slots.clone().for_each(|slot| _ = script.restart_member(0, slot));
        script.run_for(SETTLING_TIME);
        let is_refilling = |&joiner: &NodeId| script.get_status(joiner).role == Role::Refilling;
        assert!(joiners.iter().all(is_refilling), "a joiner votes although the members may only be slow");
        for &joiner in &joiners {
            script.set_disconnected_slots(joiner, dead_slots.clone().map(|slot| Slot(slot as u8)).collect());
        }
        script.run_for(SETTLING_TIME);
        assert_eq!(script.get_status(joiners[0]).role, Role::Voter, "the array stays without a read quorum");
        let writer = script.attach(0);
        script.write(writer, SECTOR, V2);
        script.resume_service(Written(V2));
    }
}

#[test]
fn a_waiting_read_shortens_the_backoff_of_a_catch_up() {
    let mut script = Script::start_with(|config| config.writer.tail_limit = 0);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (laggard, version) = (initial_members[12], script.get_next_version());
    script.drop_messages(move |envelope| envelope.to == laggard && carries_entry(envelope, version));
    let replies = script.hold_messages(move |envelope| {
        envelope.to == laggard && envelope.get_kind() == MessageKind::CatchUpReply
    });
    script.write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    script.take_held(|_| true);
    script.wait_until_held("the laggard asks again", |_| true);
    script.run_for(Duration::from_millis(10));
    script.remove_rule(replies);
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    let read = script.begin_read(writer, SECTOR);
    script.run_for(Duration::from_millis(500));
    assert_eq!(script.get_read_value(writer, read), Some(Written(V2)));
}

#[test]
fn a_level_shortens_the_backoff_of_a_catch_up() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (laggards, version) = (initial_members[10..].to_vec(), script.get_next_version());
    let replies = script.hold_messages(move |envelope| {
        laggards.contains(&envelope.to)
            && (carries_entry(envelope, version) || envelope.get_kind() == MessageKind::CatchUpReply)
    });
    script.write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    script.kill(writer);
    script.take_held(|_| true);
    script.wait_until_held("the laggards ask again", match_kind(MessageKind::CatchUpReply));
    script.run_for(Duration::from_millis(10));
    script.remove_rule(replies);
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    let successor = script.begin_attach(0);
    script.run_for(Duration::from_millis(500));
    assert!(script.is_attached(successor), "the seal waits for the backoff");
}

#[test]
fn a_joiner_omits_no_repair_for_members_that_only_lack_a_session() {
    let mut script = Script::start();
    let (joiner, _) = start_joiner_without_a_shard(&mut script);
    script.set_disconnected_slots(joiner, [10, 11, 12].map(Slot).into_iter().collect());
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(joiner).role, Role::Refilling);
    script.resume_service(Written(V1));
}
