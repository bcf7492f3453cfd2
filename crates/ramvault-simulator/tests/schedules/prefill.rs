//! A candidate fills its table first, so that replacing a member costs no redundancy.

use std::time::Duration;

use ramvault_protocol::PrefillKind::{self, Standby, Successor};
use ramvault_protocol::message::Body;
use ramvault_protocol::{CellLayout, LeaveRefusal, PrefillStage, Role, SlotSet, Version};
use ramvault_simulator::ReadValue::{Discarded, Written};
use ramvault_simulator::{Corruption, FIRST_RELEASE, MessageKind, NodeId, RuleId};

use crate::script::*;

const FIRST_SHARD_BIT: usize = 8 * CellLayout::HEADER_BYTES;

impl Script {
    fn add_candidate(&mut self, slot: usize, kind: PrefillKind) -> NodeId {
        self.start_candidate(0, slot, FIRST_RELEASE, kind)
    }

    #[track_caller]
    fn wait_until_stage(&mut self, candidate: NodeId, stage: PrefillStage) {
        self.wait_until(&format!("{candidate:?} is {stage:?}"), |cluster| {
            cluster.get_prefill_status(candidate).is_some_and(|status| status.stage == stage)
        });
    }

    /// Returns a candidate that has the first half of the ranges, and the rule that holds the others.
    fn pause_prefill(&mut self, slot: usize, kind: PrefillKind) -> (NodeId, RuleId) {
        let candidate = self.add_candidate(slot, kind);
        let rule = self.hold_messages(move |envelope| {
            envelope.to == candidate
                && matches!(envelope.message.body, Body::RefillReply { range, .. } if range >= SECTOR_COUNT / 2)
        });
        self.wait_until("the prefill pauses", |cluster| {
            cluster.get_status(candidate).refilled_range_count == SECTOR_COUNT / 2
        });
        (candidate, rule)
    }

    /// Repeats the request as a host does, and returns whether the incumbent of `slot` has left.
    fn request_handovers(&mut self, slot: usize, margin: u8) -> bool {
        let incumbent = self.initial_members[slot];
        (0..8).any(|_| {
            self.request_handover(incumbent, margin);
            self.run_until(Duration::from_secs(1), |cluster| !cluster.is_alive(incumbent))
        })
    }

    /// Waits until `candidate` votes, and gives it the slot's address.
    #[track_caller]
    fn finish_swap(&mut self, candidate: NodeId) {
        self.wait_until_role(candidate, Role::Voter);
        let slot = self.get_slot(candidate).unwrap();
        self.set_route(0, slot.index(), candidate);
    }

    fn list_versions(&self, node: NodeId, sector: u32) -> Vec<Version> {
        let shards = list_shards(self, node).into_iter();
        shards
            .filter(|held| held.sector.0 == sector && held.bytes.is_some())
            .map(|held| held.version)
            .collect()
    }

    /// Leaves exactly a read quorum, which includes slot 0.
    fn kill_last_slots(&mut self) {
        self.get_members(0)[10..].iter().for_each(|&member| self.kill(member));
    }
}

#[test]
fn a_handover_under_writes_takes_no_slot_down_and_decodes_nothing() {
    let mut script = Script::start();
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    let (successor, rule) = script.pause_prefill(0, Successor);
    assert!(!script.request_handovers(0, 2), "the incumbent must wait for its successor");
    // Of each kind of write, one goes to a copied range and one to a range whose old reply is still held.
    let writes = [(SECTOR, Some(V2)), (1, None), (14, Some(V2)), (15, None)];
    script.begin_batch(writer, &writes);
    script.wait_until_stable(writer);
    script.release(rule);
    script.request_handover(incumbent, 2);
    script.wait_until("the successor votes", |cluster| {
        assert!(cluster.get_down_slots(0).is_empty());
        cluster.get_status(successor).role == Role::Voter
    });
    script.finish_swap(successor);
    script.wait_until_role(incumbent, Role::Retired);
    assert!(list_shards(&script, incumbent).is_empty());
    assert!(script.get_status(incumbent).counters.copied_ranges >= SECTOR_COUNT.into());
    assert_eq!(script.sum_counter(|counters| counters.catch_up_writes + counters.repairs), 0);

    script.kill_last_slots();
    script.resume_service_with(|sector| match writes.iter().find(|(other, _)| *other == sector) {
        Some((_, value)) => value.map_or(Discarded, Written),
        None => Written(V1),
    });
}

#[test]
fn three_members_may_die_at_the_moment_of_a_swap_although_the_successor_lags() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    let lag = script.drop_messages(move |envelope| {
        envelope.to == successor
            && matches!(envelope.get_kind(), MessageKind::CatchUpReply | MessageKind::Write)
    });
    // The write commits with one shard in every slot, and only 7 others and the incumbent can level.
    script.write(writer, SECTOR, V2);
    script.kill(writer);
    let slow_voters = initial_members[8..].to_vec();
    let delay = script.drop_messages(move |envelope| {
        envelope.get_kind() == MessageKind::Level && slow_voters.contains(&envelope.to)
    });
    script.request_handover(initial_members[0], 0);
    script.run_for(Duration::from_millis(50));
    assert!(script.get_status(initial_members[0]).is_sealed && script.is_alive(initial_members[0]));
    script.remove_rule(delay);
    assert!(script.request_handovers(0, 0));
    script.finish_swap(successor);
    assert!(script.get_status(successor).last < script.get_commit(0));
    initial_members[1..4].iter().for_each(|&member| script.kill(member));
    script.remove_rule(lag);
    script.resume_service(Written(V2));
}

#[test]
fn erasure_waits_for_a_successor_and_a_dropped_one_wipes_itself() {
    let mut script = Script::start();
    let writer = script.writer;
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    let partition = script.isolate(&[successor]);
    script.begin_batch(writer, &[(SECTOR, None)]);
    let token = script.begin_wait_stable(writer);
    script.run_for(Duration::from_secs(2));
    assert!(!script.is_stable(writer, token) && !script.list_versions(successor, SECTOR).is_empty());
    script.remove_rule(partition);
    script.wait_until("the discard is stable", |cluster| cluster.is_stable(writer, token));
    assert!(script.is_alive(successor) && script.list_versions(successor, SECTOR).is_empty());

    // Its hold expires, so the logs no longer have the next write.
    let partition = script.isolate(&[successor]);
    script.write(writer, SECTOR, V2);
    script.wait_until_stable(writer);
    script.run_for(SETTLING_TIME);
    script.remove_rule(partition);
    assert!(!script.request_handovers(0, 0));
    assert!(!script.is_alive(successor) && list_shards(&script, successor).is_empty());
    script.resume_service(Written(V2));
}

#[test]
fn a_hold_does_not_expire_during_the_seal_that_lists_its_candidate() {
    let mut script = Script::start();
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    script.drop_messages(move |envelope| {
        envelope.to == successor && envelope.get_kind() == MessageKind::CatchUpReply
    });
    script.write(writer, SECTOR, V2);
    let version = script.get_commit(0);
    let replies = script.drop_messages(match_kind(MessageKind::Accepted));
    script.request_handover(incumbent, 0);
    script.wait_until_stage(successor, PrefillStage::Promised);
    script.run_for(Duration::from_millis(30));
    script.isolate(&[successor]);
    script.run_for(SETTLING_TIME);
    assert!(script.get_status(incumbent).stable < version);
    script.remove_rule(replies);
    script.heal();
    script.finish_swap(successor);
    script.kill_last_slots();
    script.resume_service(Written(V2));
}

#[test]
fn a_handover_needs_the_margin() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    script.kill(initial_members[12]);
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    let segment = script.get_record(0).segment;
    assert!(!script.request_handovers(0, 2));
    let expected = LeaveRefusal { voter_count: 11, required_count: 12 };
    assert_eq!(
        (script.get_status(initial_members[0]).leave_refusal, script.get_record(0).segment),
        (Some(expected), segment)
    );
    assert!(script.request_handovers(0, 1));
    script.finish_swap(successor);
    script.resume_service(Written(V1));
}

/// Only a vacancy counts its margin again after the level, so a handover depends on the promises alone.
#[test]
fn a_member_that_is_damaged_after_the_probe_adds_no_margin_to_a_handover() {
    let mut script = Script::start();
    let (writer, incumbent, damaged) = (script.writer, script.initial_members[0], script.initial_members[3]);
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    let prepares = script.hold_messages(match_kind(MessageKind::Prepare));
    script.request_handover(incumbent, 2);
    script.wait_until_held("the probe has found the margin", |held| held.from == incumbent);
    script.drop_messages(move |envelope| {
        envelope.to == damaged && envelope.get_kind() == MessageKind::FetchReply
    });
    script.corrupt(damaged, SECTOR, Corruption::FlipBit(FIRST_SHARD_BIT));
    assert_eq!(script.read(writer, SECTOR), Written(V1));
    assert_eq!(script.get_status(damaged).damaged_count, 1);
    script.release(prepares);
    assert!(!script.request_handovers(0, 2), "the incumbent left without the margin");
    assert_eq!(script.get_record(0).find_slot(successor.get_key()), None);
    script.resume_service(Written(V1));
}

#[test]
fn an_incumbent_stays_if_its_ready_successor_dies_or_is_withdrawn() {
    for is_killed in [true, false] {
        let mut script = Script::start();
        let successor = script.add_candidate(0, Successor);
        script.wait_until_stage(successor, PrefillStage::Ready);
        script.run_for(Duration::from_millis(1));
        match is_killed {
            true => script.kill(successor),
            false => script.request_leave(successor, 0, SlotSet::default()),
        }
        assert!(!script.is_alive(successor) && !script.request_handovers(0, 0));
        assert!(script.get_down_slots(0).is_empty());
        script.resume_service(Written(V1));
    }
}

#[test]
fn a_candidate_that_has_promised_stays_until_the_next_record_although_its_proposer_dies() {
    let mut script = Script::start();
    let incumbent = script.initial_members[0];
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    script.drop_messages(move |envelope| {
        envelope.from == incumbent && envelope.get_kind() == MessageKind::Prepare
    });
    script.request_handover(incumbent, 0);
    script.wait_until_stage(successor, PrefillStage::Promised);
    script.kill(incumbent);
    script.request_leave(successor, 0, SlotSet::default());
    assert!(script.is_alive(successor));
    script.finish_swap(successor);
    script.resume_service(Written(V1));
}

#[test]
fn a_successor_decodes_the_rest_if_the_incumbent_dies() {
    let mut script = Script::start();
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    let (successor, rule) = script.pause_prefill(0, Successor);
    script.kill(incumbent);
    script.remove_rule(rule);
    script.write(writer, SECTOR, V2);
    script.finish_swap(successor);
    assert_eq!(script.get_status(successor).counters.refill_writes, u64::from(SECTOR_COUNT));
    script.kill_last_slots();
    script.resume_service(Written(V2));
}

#[test]
fn of_two_successors_one_votes_and_the_other_wipes_itself() {
    let mut script = Script::start();
    let successors = [(); 2].map(|()| script.add_candidate(0, Successor));
    successors.iter().for_each(|&successor| script.wait_until_stage(successor, PrefillStage::Ready));
    assert!(script.request_handovers(0, 2));
    script.run_for(SETTLING_TIME);
    let (alive, exited): (Vec<_>, Vec<_>) = successors.into_iter().partition(|&node| script.is_alive(node));
    assert!(alive.len() == 1 && list_shards(&script, exited[0]).is_empty());
    script.finish_swap(alive[0]);
    script.resume_service(Written(V1));
}

#[test]
fn a_successor_repairs_a_damaged_cell_before_the_swap_and_the_scrub_finds_a_wrong_shard_after_it() {
    let mut script = Script::start_with(|config| config.member.scrub_period = Duration::from_secs(20));
    let incumbent = script.initial_members[0];
    let rule = script.drop_messages(move |envelope| {
        envelope.to == incumbent && envelope.get_kind() == MessageKind::FetchReply
    });
    script.corrupt(incumbent, SECTOR, Corruption::FlipBit(FIRST_SHARD_BIT));
    script.corrupt(incumbent, 1, Corruption::FlipBitAndRetag(0));
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    assert_eq!(script.get_status(successor).counters.repairs, 1);
    assert!(script.request_handovers(0, 2));
    script.remove_rule(rule);
    script.finish_swap(successor);
    script.wait_until_healthy(0);
    assert_eq!(script.get_status(successor).counters.repairs, 2);
    script.kill_last_slots();
    script.resume_service(Written(V1));
}

#[test]
fn a_successor_waits_for_its_share_of_the_repair_budget_and_holds_nothing_back_meanwhile() {
    let mut script = Script::start();
    let writer = script.writer;
    let requests = script.hold_messages(match_kind(MessageKind::Prefill));
    let successor = script.add_candidate(0, Successor);
    script.limit_refill(successor, 0);
    script.remove_rule(requests);
    script.run_for(Duration::from_secs(2));
    assert_eq!(script.get_prefill_status(successor).unwrap().stage, PrefillStage::Waiting);
    script.limit_refill(successor, 1);
    script.wait_until_stage(successor, PrefillStage::Ready);
    script.write(writer, SECTOR, V2);
    assert!(script.request_handovers(0, 2));
    script.finish_swap(successor);
    script.resume_service(Written(V2));
}

/// With ordinary joiners the array would have 7 voters at the end, and be lost.
#[test]
fn a_partition_that_standbys_healed_and_three_crashes_lose_nothing() {
    for swap_count in 1..=3 {
        let mut script = Script::start();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        script.isolate(&initial_members[..3]);
        let standbys = [0, 1, 2].map(|slot| script.add_candidate(slot, Standby));
        let late_offers = script.hold_messages(move |envelope| {
            standbys[swap_count..].contains(&envelope.from)
                && matches!(envelope.message.body, Body::Prefill(request) if request.stage >= PrefillStage::Ready)
        });
        script.write(writer, SECTOR, V2);
        script.wait_until("a record has swapped enough slots", |cluster| {
            assert!(cluster.get_down_slots(0).is_empty());
            let record = cluster.get_record(0);
            standbys.iter().filter(|standby| record.find_slot(standby.get_key()).is_some()).count()
                == swap_count
        });
        script.release(late_offers);
        assert!(script.sum_counter(|counters| counters.shared_refill_ranges) > 0);
        script.kill_last_slots();
        script.heal();
        script.run_for(SETTLING_TIME);
        for (initial_member, standby) in initial_members.into_iter().zip(standbys) {
            assert_ne!(
                script.get_record(0).find_slot(initial_member.get_key()).is_some(),
                script.is_alive(standby)
            );
            if script.is_alive(standby) {
                script.finish_swap(standby);
            }
        }
        assert!(!script.has_exceeded_limit(0));
        script.resume_service(Written(V2));
    }
}

#[test]
fn a_standby_gets_no_shard_while_the_incumbent_answers_and_wipes_itself_if_that_returns() {
    let mut script = Script::start();
    let incumbent = script.initial_members[0];
    let standby = script.add_candidate(0, Standby);
    script.run_for(SETTLING_TIME);
    let status = script.get_prefill_status(standby).unwrap();
    assert_eq!((status.stage, status.refusing_voters.len()), (PrefillStage::Waiting, 12));
    script.kill(standby);

    let (partition, segment) = (script.isolate(&[incumbent]), script.get_record(0).segment);
    let (standby, _) = script.pause_prefill(0, Standby);
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_alive(standby) && list_shards(&script, standby).is_empty());
    assert!(script.is_alive(incumbent) && script.get_record(0).segment == segment);
    script.resume_service(Written(V1));
}

#[test]
fn the_delayed_offer_of_a_standby_that_has_wiped_itself_replaces_nobody() {
    let mut script = Script::start();
    let incumbent = script.initial_members[0];
    let partition = script.isolate(&[incumbent]);
    let offers = script.hold_messages(
        |envelope| matches!(envelope.message.body, Body::Prefill(request) if request.stage == PrefillStage::Ready),
    );
    let standby = script.add_candidate(0, Standby);
    script.wait_until_held("the standby is ready", |_| true);
    script.request_leave(standby, 0, SlotSet::default());
    let segment = script.get_record(0).segment;
    let probes = script.copy_messages(match_kind(MessageKind::Probe));
    script.release(offers);
    script.run_for(SETTLING_TIME);
    assert!(!script.remove_rule(probes).is_empty() && script.get_record(0).segment == segment);
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    assert!(script.is_alive(incumbent) && script.get_down_slots(0).is_empty());
    script.resume_service(Written(V1));
}

#[test]
fn a_standby_does_not_give_up_a_sector_that_only_the_silent_incumbent_can_complete() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let partition = script.isolate(&initial_members[..1]);
    initial_members[10..]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(FIRST_SHARD_BIT)));
    let standby = script.add_candidate(0, Standby);
    script.run_for(SETTLING_TIME);
    let status = script.get_status(standby);
    assert_eq!((status.prefill.unwrap().stage, status.damaged_count), (PrefillStage::Filling, 1));
    script.remove_rule(partition);
    script.resume_service(Written(V1));
}

/// On a slow link, decoding the omitted spares would prolong the seal by seconds.
#[test]
fn a_seal_decodes_no_spares_while_a_successor_holds_many_writes_above_stable() {
    for write_count in 12..24 {
        let mut script =
            Script::start_with(|config| (config.writer.window, config.writer.tail_limit) = (4, 4));
        let (writer, successor) = (script.writer, script.add_candidate(0, Successor));
        script.wait_until_stage(successor, PrefillStage::Ready);
        script.drop_messages(move |envelope| {
            envelope.to == successor && envelope.get_kind() == MessageKind::CatchUpReply
        });
        let stable = script.get_commit(0);
        (0..write_count).for_each(|_| script.write(writer, SECTOR, V2));
        script.attach(0);
        assert_eq!(script.get_status(script.initial_members[1]).stable, stable);
        assert_eq!(script.sum_counter(|counters| counters.late_spares), 0, "write_count {write_count}");
    }
}

#[test]
fn a_standby_joins_a_vacant_slot_at_once() {
    let mut script = Script::start();
    let standby = script.add_candidate(0, Standby);
    let incumbent = script.initial_members[0];
    script.request_leave(incumbent, 2, SlotSet::default());
    script.wait_until_role(standby, Role::Refilling);
    script.finish_swap(standby);
    script.resume_service(Written(V1));
}

#[test]
fn an_incumbent_stays_until_the_record_that_replaces_it_would_survive_three_crashes() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    let informed = initial_members[10..].to_vec();
    let rule = script.drop_messages(move |envelope| {
        envelope.get_kind() == MessageKind::Record
            && envelope.to != initial_members[0]
            && !informed.contains(&envelope.to)
    });
    let (incumbent, segment) = (script.initial_members[0], script.get_record(0).segment);
    script.request_handover(incumbent, 2);
    script.wait_until("the record is decided", |cluster| cluster.get_record(0).segment > segment);
    script.run_for(Duration::from_millis(5));
    script.kill_last_slots();
    assert!(script.is_alive(incumbent));
    script.remove_rule(rule);
    script.finish_swap(successor);
    script.resume_service(Written(V1));
}

/// Only the laggard keeps `stable` below the write, and it could catch up during the seal.
#[test]
fn a_successor_whose_hold_has_expired_is_not_listed_until_it_has_reached_the_new_one() {
    let mut script = Script::start();
    let (writer, laggard) = (script.writer, script.initial_members[12]);
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    script.isolate(&[laggard]);
    let partition = script.isolate(&[successor]);
    script.write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    let lag = script.drop_messages(move |envelope| {
        envelope.to == successor && envelope.get_kind() == MessageKind::CatchUpReply
    });
    script.remove_rule(partition);
    assert!(!script.request_handovers(0, 0) && script.is_alive(successor));
    script.remove_rule(lag);
    assert!(script.request_handovers(0, 0));
    script.finish_swap(successor);
    script.resume_service(Written(V2));
}

#[test]
fn a_distant_candidate_takes_one_seal_and_delays_no_commit() {
    for kind in [Successor, Standby] {
        let mut script = Script::start();
        let (incumbent, segment) = (script.initial_members[0], script.get_record(0).segment);
        if kind == Standby {
            script.kill(incumbent);
        }
        let candidate = script.add_candidate(0, kind);
        script.hold_messages(move |envelope| envelope.from == candidate);
        let mut sealed_count = 0;
        for _ in 0..100 {
            script.request_handover(incumbent, 2);
            script.run_for(Duration::from_millis(100));
            sealed_count += usize::from(script.get_status(script.initial_members[1]).is_sealed);
            script.deliver_held(|_| true);
        }
        assert_eq!((script.get_record(0).segment, sealed_count), (segment.next(), 0));
        script.heal();
        script.finish_swap(candidate);
        script.resume_service(Written(V1));
    }
}

#[test]
fn a_candidate_that_its_earlier_join_has_listed_refills_before_it_votes() {
    let mut script = Script::start();
    let incumbent = script.initial_members[0];
    let joins = script.hold_messages(match_kind(MessageKind::Join));
    let candidate = script.start_clone(0, 0, FIRST_RELEASE);
    script.run_for(Duration::from_millis(1));
    script.release(joins);
    let joins = script.hold_messages(move |envelope| {
        envelope.get_kind() == MessageKind::Join && envelope.message.segment.0 > 0
    });
    script.wait_until_held("it asks to join in the current segment", |_| true);
    script.hold_messages(match_kind(MessageKind::RefillReply));
    script.set_dead_members(candidate, &[], Successor);
    script.wait_until_stage(candidate, PrefillStage::Filling);
    script.kill(incumbent);
    script.release(joins);
    script.wait_until_role(candidate, Role::Refilling);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(candidate).role, Role::Refilling);
    assert!(script.get_record(0).find_slot(candidate.get_key()).is_some());
    script.resume_service(Written(V1));
}

/// The last voter alone knows that the write has committed, and the decoder of its range does not ask that one.
#[test]
fn a_standbys_ranges_are_as_new_as_its_base() {
    let mut script = Script::start_with(|config| config.member.orphan_timeout = SETTLING_TIME);
    let (writer, initial_members, version) =
        (script.writer, script.initial_members.clone(), script.get_next_version());
    script.isolate(&initial_members[..1]);
    let informed = initial_members[12];
    script.drop_messages(move |envelope| match &envelope.message.body {
        Body::Write(write) => write.commit >= version && envelope.to != informed,
        Body::Prefill(_) => initial_members[2..4].contains(&envelope.to),
        body => envelope.from == informed && !matches!(body, Body::Ack(_) | Body::PrefillReply { .. }),
    });
    script.write(writer, SECTOR, V2);
    let standby = script.add_candidate(0, Standby);
    script.wait_until("the standby has the first range", |cluster| !list_shards(cluster, standby).is_empty());
    assert_eq!(script.list_versions(standby, SECTOR), [version; 2]);
    script.finish_swap(standby);
    script.resume_service(Written(V2));
}

/// Each reply has one entry, and the writer commits five in a candidate's round trip.
fn write_faster_than_candidate_follows(script: &mut Script, candidate: NodeId) -> bool {
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    let delay = script.hold_messages(move |envelope| envelope.from == candidate);
    let has_ended = (0..3000).any(|round| {
        for sector in round * 5..round * 5 + 5 {
            script.begin_write(writer, sector % SECTOR_COUNT, V1);
            script.run_for(Duration::from_millis(1));
        }
        script.request_handover(incumbent, 0);
        script.deliver_held(|_| true);
        script.get_prefill_status(candidate).is_none()
    });
    script.release(delay);
    has_ended
}

#[test]
fn a_candidate_votes_although_the_writer_outruns_it() {
    for kind in [Successor, Standby] {
        let mut script = Script::start_with(|config| config.member.limits.message_bytes = 1);
        let initial_members = script.initial_members.clone();
        if kind == Standby {
            initial_members[..3].iter().for_each(|&member| script.kill(member));
        }
        let candidate = script.add_candidate(0, kind);
        assert!(write_faster_than_candidate_follows(&mut script, candidate), "{kind:?} starves");
        script.finish_swap(candidate);
        script.resume_service(Written(V1));
    }
}

#[test]
fn a_standby_that_cannot_reach_any_hold_exits_so_that_its_host_starts_another() {
    let mut script = Script::start();
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    script.kill(incumbent);
    let (standby, rule) = script.pause_prefill(0, Standby);
    let partition = script.isolate(&[standby]);
    script.write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    script.drop_messages(move |envelope| {
        envelope.to == standby && envelope.get_kind() == MessageKind::CatchUpReply
    });
    script.remove_rule(partition);
    script.release(rule);
    script.wait_until_stage(standby, PrefillStage::Ready);
    script.wait_until("the standby exits", |cluster| {
        assert_eq!(cluster.get_record(0).find_slot(standby.get_key()), None, "a swap lists the standby");
        cluster.get_status(standby).role == Role::Retired
    });
    script.resume_service(Written(V2));
}

/// Four intact holders cannot decode the write, and the incumbent is the fifth.
#[test]
fn no_swap_forces_a_level_past_a_write_that_the_silent_incumbent_can_complete() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.orphan_write(writer, V2, &initial_members[..8]);
    let partition = script.isolate(&initial_members[..1]);
    initial_members[1..4]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipLogBit(FIRST_SHARD_BIT)));
    let (standby, segment) = (script.add_candidate(0, Standby), script.get_record(0).segment);
    script.wait_until_stage(standby, PrefillStage::Promised);
    script.run_for(2 * SETTLING_TIME);
    assert_eq!(script.get_record(0).segment, segment);
    script.remove_rule(partition);
    script.wait_until("the seal ends", |cluster| cluster.get_record(0).segment > segment);
    script.resume_service(Written(V2));
}

#[test]
fn a_standby_ends_a_pause_at_the_spare_limit_although_a_few_voters_hear_the_incumbent() {
    let mut script = Script::start_with(|config| config.member.spare_limit = Some(SECTOR_COUNT.into()));
    let (writer, incumbent, peers) =
        (script.writer, script.initial_members[0], script.initial_members[1..4].to_vec());
    script.drop_messages(move |envelope| {
        let nodes = [envelope.from, envelope.to];
        nodes.contains(&incumbent) && !nodes.iter().any(|node| peers.contains(node))
    });
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(SETTLING_TIME);
    let token = script.begin_write(writer, SECTOR, V3);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_committed(writer, token));
    script.add_candidate(0, Standby);
    script.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
}

#[test]
fn a_successor_that_follows_the_log_keeps_its_hold_at_the_spare_limit() {
    let mut script = Script::start_with(|config| config.member.spare_limit = Some(SECTOR_COUNT.into()));
    let (writer, (successor, _)) = (script.writer, script.pause_prefill(0, Successor));
    script.drop_messages(move |envelope| {
        envelope.to == successor && matches!(envelope.message.body, Body::CatchUpReply { .. })
    });
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(Duration::from_millis(100));
    script.heal();
    assert!(script.request_handovers(0, 2), "the successor was dropped");
    script.finish_swap(successor);
    script.resume_service_with(|_| Written(V2));
}

#[test]
fn a_successor_that_asks_but_does_not_follow_the_log_loses_its_hold() {
    let mut script = Script::start();
    let (writer, (successor, _)) = (script.writer, script.pause_prefill(0, Successor));
    script.drop_messages(move |envelope| {
        envelope.to == successor && matches!(envelope.message.body, Body::CatchUpReply { .. })
    });
    let (version, voter) = (script.get_next_version(), script.initial_members[1]);
    script.write(writer, SECTOR, V2);
    script.wait_until("the write is stable", |cluster| cluster.get_status(voter).stable >= version);
}

/// Each reply has one entry, and the writer commits five in the successor's round trip.
#[test]
fn a_successor_that_falls_ever_further_behind_delays_erasure_only_for_a_requested_handover() {
    for is_requested in [false, true] {
        let mut script = Script::start_with(|config| config.member.limits.message_bytes = 1);
        let (writer, incumbent, voter) =
            (script.writer, script.initial_members[0], script.initial_members[1]);
        let (successor, _) = script.pause_prefill(0, Successor);
        script.hold_messages(move |envelope| envelope.from == successor);
        let version = script.get_next_version().next().next();
        for _ in 0..40 {
            for sector in 0..5 {
                script.begin_write(writer, sector, V1);
                script.run_for(Duration::from_millis(20));
            }
            if is_requested {
                script.request_handover(incumbent, 0);
            }
            if let Some(request) = script.take_held(|held| held.get_kind() == MessageKind::Prefill).pop() {
                script.deliver(request);
            }
        }
        assert_eq!(script.get_status(voter).stable < version, is_requested);
        assert_eq!(script.is_alive(successor), is_requested);
    }
}

/// That voter's probe ends first, because it has no swap to wait for.
/// Each reply has one entry, and the writer commits five in the successor's round trip.
#[test]
fn erasure_does_not_wait_for_the_fill_of_a_distant_successor() {
    let mut script = Script::start_with(|config| config.member.limits.message_bytes = 1);
    let (writer, incumbent, voter) = (script.writer, script.initial_members[0], script.initial_members[1]);
    let (successor, _) = script.pause_prefill(0, Successor);
    script.hold_messages(move |envelope| envelope.from == successor);
    for round in 0..100 {
        for sector in round * 5..round * 5 + 5 {
            script.begin_write(writer, sector % SECTOR_COUNT, V1);
            script.run_for(Duration::from_millis(10));
        }
        script.request_handover(incumbent, 0);
        script.deliver_held(|held| held.from == successor);
    }
    assert_eq!(script.get_prefill_status(successor).unwrap().stage, PrefillStage::Filling);
    let lag = script.get_commit(0).0 - script.get_status(voter).stable.0;
    assert!(lag < 100, "stable is {lag} entries behind");
}

#[test]
fn a_successor_stores_no_part_of_the_log_beyond_a_gap() {
    let mut script = Script::start_with(|config| config.member.limits.message_bytes = 1);
    let (writer, (successor, _)) = (script.writer, script.pause_prefill(0, Successor));
    let lost_version = script.get_next_version().next();
    let outage = script.drop_messages(move |envelope| envelope.from == successor);
    (0..8).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(Duration::from_millis(50));
    script.drop_messages(move |envelope| {
        matches!(envelope.message.body, Body::CatchUpReply { through, .. } if through == lost_version)
    });
    script.remove_rule(outage);
    script.run_for(Duration::from_millis(100));
    assert!(script.get_status(successor).last < lost_version, "the successor has skipped an entry");
    script.heal();
    assert!(script.request_handovers(0, 2));
    script.finish_swap(successor);
    script.resume_service_with(|sector| Written(if sector < 8 { V2 } else { V1 }));
}

#[test]
fn a_voter_that_refuses_a_standby_does_not_void_its_promise() {
    let mut script = Script::start_with(|config| config.member.proposal_stagger = Duration::ZERO);
    let (incumbent, refusing_voter, segment) =
        (script.initial_members[0], script.initial_members[1], script.get_record(0).segment);
    script.drop_messages(move |envelope| {
        envelope.involves_any(&[incumbent]) && !envelope.involves_any(&[refusing_voter])
    });
    let standby = script.add_candidate(0, Standby);
    script.finish_swap(standby);
    assert_eq!(script.get_record(0).segment, segment.next());
    script.resume_service(Written(V1));
}

/// A successor that has promised is a voter even if its incumbent's last writes still wait for repair.
#[test]
fn a_successor_that_copies_a_corrupt_cell_after_its_promise_gets_the_header_by_repair() {
    let mut script = Script::start_with(|config| config.requires_headers = true);
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    let successor = script.add_candidate(0, Successor);
    script.wait_until_stage(successor, PrefillStage::Ready);
    let accepts = script.hold_messages(match_kind(MessageKind::Accepted));
    let copies = script.drop_messages(move |envelope| {
        envelope.to == successor && envelope.get_kind() == MessageKind::CatchUpReply
    });
    script.drop_messages(match_kind(MessageKind::Fetch));
    script.write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(15));
    script.request_handover(incumbent, 0);
    script.wait_until_held("the voters accept", |_| true);
    script.corrupt(incumbent, SECTOR, Corruption::FlipBit(FIRST_SHARD_BIT));
    script.remove_rule(copies);
    script.wait_until("the successor copies the cell", |cluster| {
        cluster.get_status(successor).damaged_count == 1
    });
    script.release(accepts);
    script.finish_swap(successor);
    script.resume_service(Written(V2));
}

#[test]
fn the_last_slot_hands_over_without_waiting_for_its_turn_to_propose() {
    const STAGGER: Duration = Duration::from_millis(100);
    let mut script = Script::start_with(|config| config.member.proposal_stagger = STAGGER);
    let (incumbent, successor) = (script.initial_members[12], script.add_candidate(12, Successor));
    script.wait_until_stage(successor, PrefillStage::Ready);
    script.request_handover(incumbent, 2);
    assert!(script.run_until(STAGGER, |cluster| cluster.get_status(successor).role == Role::Voter));
}
