//! Schedules that need more coincidences than random search usually draws.

use std::time::Duration;

use ramvault_protocol::{Role, Segment};
use ramvault_simulator::MessageKind::{
    Accept, Ack, Attach, CatchUpReply, Level, Leveled, Prepare, Probe, Record, Refill, Write,
};
use ramvault_simulator::{Cluster, ClusterConfig, ReadValue};

#[test]
fn a_voter_that_accepted_a_ballot_refuses_a_lower_one() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let members: [_; 6] = cluster.get_members(0).try_into().unwrap();
    let [first_proposer, _, second_proposer, ..] = members;
    let other_probes = cluster.drop_messages(move |sent| {
        sent.get_kind() == Probe && ![first_proposer, second_proposer].contains(&sent.from)
    });

    // Ballot 1 stops just before its accepts.
    let loser = cluster.begin_attach(0);
    cluster.drop_messages(move |sent| {
        sent.get_kind() == Attach && sent.from == loser && sent.to != first_proposer
    });
    let leveled = cluster.hold_messages(move |sent| sent.get_kind() == Leveled && sent.to == first_proposer);
    cluster.wait_until("ballot 1 has leveled", |cluster| cluster.iter_held().count() == 5);
    cluster.set_clock_frozen(first_proposer, true);

    // Ballot 2 is decided by slots 0, 2, 3 and 5, of which 0 and 5 see only its accept.
    let winner = cluster.begin_attach(0);
    cluster.drop_messages(move |sent| match sent.get_kind() {
        Attach => sent.from == winner && sent.to != second_proposer,
        Prepare | Level => sent.from == second_proposer && [members[0], members[5]].contains(&sent.to),
        Accept => sent.from == second_proposer && [members[1], members[4]].contains(&sent.to),
        Record => sent.from == second_proposer,
        _ => false,
    });
    cluster.wait_until("ballot 2 is decided", |cluster| cluster.get_record(0).segment == Segment(1));
    assert!(cluster.get_record(0).is_owner(winner.get_key()));

    // If ballot 1 now overwrote those two accepts, the remaining voters would find no trace of ballot 2.
    cluster.isolate(&[members[2], members[3], winner, loser]);
    cluster.release(leveled);
    cluster.run_for(Duration::from_millis(1));
    cluster.set_clock_frozen(first_proposer, false);
    cluster.remove_rule(other_probes);
    cluster.wait_until("a third ballot is decided", |cluster| {
        cluster.get_member(members[1]).record().segment == Segment(1)
    });
    assert!(cluster.get_member(members[1]).record().is_owner(winner.get_key()));
    assert!(members.iter().any(|&member| cluster.get_status(member).counters.adopted_records > 0));
}

#[test]
fn a_joiner_votes_only_after_it_has_applied_what_it_skipped() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let writer = cluster.attach(0);
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);

    // The laggard keeps the first value, and will catch up from the joiner among others.
    let laggard = cluster.get_members(0)[1];
    let lag = cluster
        .drop_messages(move |sent| sent.to == laggard && matches!(sent.get_kind(), Write | CatchUpReply));
    cluster.write(writer, 0, 2);
    let refill = cluster.hold_messages(|sent| sent.get_kind() == Refill);
    let joiner = cluster.restart_member(0, 0);
    let live_writes = cluster
        .drop_messages(move |sent| sent.to == joiner && matches!(sent.get_kind(), Write | CatchUpReply));
    cluster.wait_until("the joiner is listed", |cluster| cluster.get_status(joiner).role == Role::Refilling);
    cluster.write(writer, 0, 3);
    cluster.run_for(Duration::from_millis(50));

    cluster.release(refill);
    cluster.wait_until("every range is done", |cluster| {
        let status = cluster.get_status(joiner);
        status.refilled_range_count == status.range_count
    });
    cluster.run_for(Duration::from_secs(1));
    let status = cluster.get_status(joiner);
    assert_eq!((status.role, status.counters.refill_skips), (Role::Refilling, 1));

    cluster.remove_rule(live_writes);
    cluster.wait_until("the joiner votes", |cluster| cluster.get_status(joiner).role == Role::Voter);
    cluster.remove_rule(lag);
    cluster.wait_until_stable(writer);
    assert_eq!(cluster.get_status(laggard).last, cluster.get_commit(0));
    cluster.get_members(0)[4..].iter().for_each(|&member| cluster.kill(member));
    assert_eq!(cluster.read(writer, 0), ReadValue::Written(3));
}

#[test]
fn a_late_commit_does_not_answer_a_fenced_writers_read() {
    let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
    let old_writer = cluster.attach(0);
    let acknowledgments = cluster.hold_messages(move |sent| sent.to == old_writer);
    let write_token = cluster.begin_write(old_writer, 0, 1);
    cluster.run_for(Duration::from_millis(1));

    let new_writer = cluster.attach(0);
    cluster.write(new_writer, 0, 2);
    let read_token = cluster.begin_read(old_writer, 0);
    cluster.run_for(Duration::from_millis(1));
    cluster.deliver_held(|sent| sent.get_kind() == Ack);
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.is_committed(old_writer, write_token));
    assert_eq!(cluster.get_read_value(old_writer, read_token), None);

    cluster.release(acknowledgments);
    cluster.wait_until("the old writer is fenced", |cluster| cluster.is_fenced(old_writer));
    assert_eq!(cluster.get_read_value(old_writer, read_token), Some(ReadValue::Fenced));
    assert_eq!(cluster.read(new_writer, 0), ReadValue::Written(2));
}

#[test]
fn refilled_members_alone_can_bring_a_laggard_up_to_date() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    let isolation = cluster.isolate(&members[5..]);
    cluster.write(writer, 0, 1);
    cluster.kill(writer);
    for slot in 0..3 {
        let joiner = cluster.restart_member(0, slot);
        cluster.wait_until("the joiner votes", |cluster| cluster.get_status(joiner).role == Role::Voter);
    }

    // Three primaries remain, so the value survives only through the spares that the refills delivered.
    cluster.kill(members[3]);
    cluster.kill(members[4]);
    cluster.remove_rule(isolation);
    let writer = cluster.attach(0);
    assert_eq!(cluster.read(writer, 0), ReadValue::Written(1));
    assert!(!cluster.has_exceeded_limit(0));
}

#[test]
fn a_proposer_prefers_the_highest_accepted_ballot_to_its_own() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let members: [_; 6] = cluster.get_members(0).try_into().unwrap();
    let [first_proposer, _, second_proposer, ..] = members;
    cluster.drop_messages(move |sent| {
        sent.get_kind() == Probe && ![first_proposer, second_proposer].contains(&sent.from)
    });

    // Only its proposer accepts ballot 1.
    let loser = cluster.begin_attach(0);
    cluster.drop_messages(move |sent| {
        sent.get_kind() == Attach && sent.from == loser && sent.to != first_proposer
    });
    let accepts = cluster.hold_messages(|sent| sent.get_kind() == Accept);
    cluster.wait_until("ballot 1 sends its accepts", |cluster| cluster.iter_held().count() == 5);
    cluster.remove_rule(accepts);
    let isolation = cluster.isolate(&[first_proposer]);

    let winner = cluster.begin_attach(0);
    cluster.drop_messages(move |sent| sent.get_kind() == Record && sent.from == second_proposer);
    cluster.wait_until("ballot 2 is decided", |cluster| cluster.get_record(0).segment == Segment(1));
    assert!(cluster.get_record(0).is_owner(winner.get_key()));

    // The first proposer's own promise, with ballot 1, is the first that it receives.
    cluster.isolate(&[second_proposer, winner, loser]);
    cluster.remove_rule(isolation);
    cluster.wait_until("a third ballot is decided", |cluster| {
        cluster.get_member(first_proposer).record().segment == Segment(1)
    });
    assert!(cluster.get_member(first_proposer).record().is_owner(winner.get_key()));
}
