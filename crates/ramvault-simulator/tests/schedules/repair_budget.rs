//! A joiner's side of its host's repair budget.

use std::time::Duration;

use ramvault_protocol::Role;
use ramvault_simulator::{Cluster, Envelope, MessageKind, NodeId, ReadValue};

use crate::script::{SECTOR_COUNT, Script, V1, match_kind};

/// Below the timeout after which a joiner requests a range again.
const SHORT_TIME: Duration = Duration::from_millis(200);

fn start_waiting_joiner(script: &mut Script, slot: usize) -> NodeId {
    let joiner = script.restart_member(0, slot);
    script.limit_refill(joiner, 0);
    joiner
}

#[test]
fn a_joiner_keeps_to_its_limit_and_refills_once_its_host_is_silent() {
    let mut script = Script::start();
    let requests = script.hold_messages(match_kind(MessageKind::Refill));
    let joiner = start_waiting_joiner(&mut script, 0);
    script.run_for(Duration::from_secs(2));
    assert_eq!((script.get_status(joiner).role, script.iter_held().count()), (Role::Refilling, 0));
    script.limit_refill(joiner, 1);
    script.run_for(Duration::from_millis(50));
    assert_eq!(script.iter_held().count(), 1);

    script.limit_refill(joiner, 0);
    script.release(requests);
    script.run_for(Duration::from_millis(2900));
    assert_eq!(script.get_status(joiner).refilled_range_count, 1);
    script.run_for(SHORT_TIME);
    assert_eq!(script.get_status(joiner).role, Role::Voter);
    script.resume_service(ReadValue::Written(V1));
}

#[test]
fn waiting_joiners_are_filled_by_the_requests_of_another() {
    let mut script = Script::start();
    let joiners = [0, 5, 12].map(|slot| start_waiting_joiner(&mut script, slot));
    script.run_for(SHORT_TIME);
    script.limit_refill(joiners[1], 4);
    script.run_for(SHORT_TIME);
    assert_eq!(joiners.map(|joiner| script.get_status(joiner).role), [Role::Voter; 3]);
    assert_eq!(script.sum_counter(|counters| counters.shared_refill_ranges), u64::from(SECTOR_COUNT));
    script.resume_service(ReadValue::Written(V1));
}

#[test]
fn a_request_that_crosses_its_reply_is_not_decoded_again() {
    let mut script = Script::start();
    let joiners = [0, 5].map(|slot| start_waiting_joiner(&mut script, slot));
    script.run_for(SHORT_TIME);
    let replies = script.hold_messages(match_kind(MessageKind::RefillReply));
    for joiner in joiners {
        script.limit_refill(joiner, 1);
        script.run_for(Duration::from_millis(5));
    }
    assert_eq!(script.iter_held().count(), joiners.len());
    script.release(replies);
    script.resume_service(ReadValue::Written(V1));
}

#[test]
fn a_joiner_opens_its_hosts_window_at_once_and_its_own_gradually() {
    let open_counts = [Cluster::set_refill_window, Cluster::limit_refill].map(|set_limit| {
        let mut script = Script::start();
        let joiner = start_waiting_joiner(&mut script, 0);
        script.run_for(SHORT_TIME);
        script.hold_messages(match_kind(MessageKind::Refill));
        set_limit(&mut script, joiner, 12);
        script.run_for(Duration::from_millis(50));
        script.iter_held().count()
    });
    assert_eq!(open_counts, [12, 2]);
}

#[test]
fn only_the_joiner_whose_request_started_a_decode_measures_its_latency() {
    const ROUND_TRIP: Duration = Duration::from_millis(10);
    // The second joiner's requests precede the decoders' notices, or follow them.
    for (delay, expected_request_count) in
        [(ROUND_TRIP / 2, 2 * SECTOR_COUNT), (ROUND_TRIP * 3 / 2, SECTOR_COUNT)]
    {
        let mut script = Script::start();
        let joiners = [0, 5].map(|slot| start_waiting_joiner(&mut script, slot));
        script.run_for(SHORT_TIME);
        script.set_round_trip(ROUND_TRIP);
        let requests = script.copy_messages(match_kind(MessageKind::Refill));
        script.set_refill_window(joiners[0], SECTOR_COUNT);
        script.run_for(delay);
        script.set_refill_window(joiners[1], SECTOR_COUNT);
        script.run_for(SHORT_TIME);
        assert_eq!(script.remove_rule(requests).len(), expected_request_count as usize);
        let samples = joiners.map(|joiner| script.get_member_memory(joiner).take_refill_samples());
        assert_eq!(samples.each_ref().map(Vec::len), [SECTOR_COUNT as usize, 0]);
        assert!(samples[0].iter().all(|&(_, latency)| latency >= 2 * ROUND_TRIP), "{samples:?}");
        assert_eq!(joiners.map(|joiner| script.get_status(joiner).role), [Role::Voter; 2]);
        script.resume_service(ReadValue::Written(V1));
    }
}

#[test]
fn a_joiner_requests_an_announced_range_whose_reply_was_lost() {
    let mut script = Script::start();
    let [first, second] = [0, 5].map(|slot| start_waiting_joiner(&mut script, slot));
    script.run_for(SHORT_TIME);
    let replies = script.drop_messages(move |envelope| {
        envelope.to == second && envelope.get_kind() == MessageKind::RefillReply
    });
    script.set_refill_window(first, SECTOR_COUNT);
    script.wait_until_role(first, Role::Voter);
    script.run_for(Duration::from_millis(1));
    script.remove_rule(replies);
    script.set_refill_window(second, 4);
    script.run_for(SHORT_TIME);
    assert_eq!(script.get_status(second).refilled_range_count, 0);
    script.run_for(2 * SHORT_TIME);
    assert_eq!(script.get_status(second).role, Role::Voter);
    script.resume_service(ReadValue::Written(V1));
}

#[test]
fn a_later_joiner_does_not_wait_for_an_earlier_one_to_decode() {
    let mut script = Script::start();
    let (earlier, _) = script.pause_refill(1, 0);
    let later = start_waiting_joiner(&mut script, 0);
    script.wait_until_role(later, Role::Refilling);
    script.limit_refill(later, 4);
    script.run_for(Duration::from_millis(10));
    let status = script.get_status(later);
    assert_eq!((status.role, status.likely_voters.len()), (Role::Voter, 11));
    assert_eq!(script.get_status(earlier).role, Role::Refilling);
    script.resume_service(ReadValue::Written(V1));
}

#[test]
fn a_voter_with_a_slow_link_decodes_less_than_half_of_its_share() {
    const RANGE_COUNT: u32 = 240;
    let mut script = Script::start_with(|config| {
        (config.sector_counts, config.member.limits.fetch_sectors) = (vec![RANGE_COUNT], 1)
    });
    let slow_voter = script.get_members(0)[1];
    let joiner = start_waiting_joiner(&mut script, 0);
    script.run_for(SHORT_TIME);
    let is_sent_to_slow_voter =
        |kind| move |envelope: &Envelope| envelope.to == slow_voter && envelope.get_kind() == kind;
    let requests = script.copy_messages(is_sent_to_slow_voter(MessageKind::Refill));
    script.hold_messages(is_sent_to_slow_voter(MessageKind::FetchReply));
    for _ in 0..RANGE_COUNT {
        script.set_refill_window(joiner, 2);
        // Below a decoder's first timeout.
        script.run_for(Duration::from_millis(50));
        script.deliver_held(|envelope| envelope.get_kind() == MessageKind::FetchReply);
    }
    assert_eq!(script.get_status(joiner).role, Role::Voter);
    let request_count = script.remove_rule(requests).len() as u32;
    assert!(
        request_count < RANGE_COUNT / 12 / 2,
        "the slow voter decodes {request_count} of {RANGE_COUNT} ranges"
    );
}
