//! Planned work finishes although some members have a long round trip.

use std::collections::VecDeque;
use std::ops::DerefMut;
use std::time::Duration;

use ramvault_protocol::{PrefillKind, Role, SlotSet};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Cluster, ClusterConfig, FIRST_RELEASE, NodeId};

use crate::script::*;

const ROUND_TRIPS_MS: [u32; 4] = [30, 120, 250, 450];
const TIMEOUT_MS: u32 = 60_000;
/// The voters yield for the round trip that the proposer announces.
const MAX_SEAL_COUNT: u64 = 1;

/// Delays the messages of `distant`, and calls `send_request` every second as a host does, until `is_done`.
#[track_caller]
fn run_with_delay<S: DerefMut<Target = Cluster>>(
    script: &mut S,
    distant: &[NodeId],
    round_trip_ms: u32,
    send_request: impl Fn(&mut S),
    is_done: impl Fn(&S) -> bool,
) {
    let (distant, first_segment) = (distant.to_vec(), script.get_record(0).segment);
    script.hold_messages(move |envelope| envelope.involves_any(&distant));
    let mut in_flight = VecDeque::new();
    let has_finished = (0..TIMEOUT_MS).any(|time_ms| {
        if time_ms % 1000 == 0 {
            send_request(script);
        }
        script.run_for(Duration::from_millis(1));
        let arrival_ms = time_ms + round_trip_ms / 2;
        in_flight.extend(script.take_held(|_| true).into_iter().map(|envelope| (arrival_ms, envelope)));
        while let Some((_, envelope)) = in_flight.pop_front_if(|(arrival_ms, _)| *arrival_ms <= time_ms) {
            script.deliver(envelope);
        }
        is_done(script)
    });
    let seal_count = script.get_record(0).segment.0 - first_segment.0;
    assert!(
        has_finished && seal_count <= MAX_SEAL_COUNT,
        "round_trip_ms {round_trip_ms}: has_finished is {has_finished} after {seal_count} seals"
    );
}

fn check_leave(distant_slots: std::ops::Range<usize>) {
    for round_trip_ms in ROUND_TRIPS_MS {
        let mut script = Script::start();
        let initial_members = script.initial_members.clone();
        run_with_delay(
            &mut script,
            &initial_members[distant_slots.clone()],
            round_trip_ms,
            |script| script.request_leave(initial_members[0], 2, SlotSet::default()),
            |script| !script.is_alive(initial_members[0]),
        );
        script.resume_service(Written(V1));
    }
}

#[test]
fn the_margin_of_a_leave_counts_distant_voters() {
    check_leave(11..13);
}

#[test]
fn a_distant_member_leaves() {
    check_leave(0..1);
}

#[test]
fn a_distant_member_hands_over() {
    for round_trip_ms in ROUND_TRIPS_MS {
        let mut script = Script::start();
        let incumbent = script.initial_members[0];
        let successor = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
        script.run_for(Duration::from_secs(1));
        run_with_delay(
            &mut script,
            &[incumbent],
            round_trip_ms,
            |script| script.request_handover(incumbent, 2),
            |script| script.get_status(successor).role == Role::Voter,
        );
        assert_eq!(script.sum_counter(|counters| counters.standby_swaps), 0);
        script.set_route(0, 0, successor);
        script.resume_service(Written(V1));
    }
}

#[test]
fn the_margin_of_a_join_counts_distant_voters() {
    for round_trip_ms in [30, 120, 250] {
        let mut script = Script::start();
        let initial_members = script.initial_members.clone();
        script.kill(initial_members[0]);
        let successor = script.start_successor(0, 0, 2);
        script.set_route(0, 0, successor);
        let has_joined = |script: &Script| script.get_status(successor).role != Role::Blank;
        run_with_delay(&mut script, &initial_members[11..], round_trip_ms, |_| (), has_joined);
        script.resume_service(Written(V1));
    }
}

#[test]
fn a_member_with_a_round_trip_of_1500_ms_leaves() {
    let mut script = Script::start();
    let leaver = script.initial_members[0];
    let send_request = |script: &mut Script| script.request_leave(leaver, 2, SlotSet::default());
    run_with_delay(&mut script, &[leaver], 1500, send_request, |script| !script.is_alive(leaver));
}

#[test]
fn the_tag_check_of_a_home_of_47000_sectors_ends_at_a_round_trip_of_1500_ms() {
    let config = ClusterConfig { sector_counts: vec![47_000], ..ClusterConfig::new(10, 3) };
    let mut cluster = Cluster::new(config);
    let leaver = cluster.get_members(0)[0];
    let send_request = |cluster: &mut &mut Cluster| cluster.request_leave(leaver, 2, SlotSet::default());
    run_with_delay(&mut &mut cluster, &[leaver], 1500, send_request, |cluster| !cluster.is_alive(leaver));
}
