//! What the joins after a failure of several machines cost the writer.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{ArrayEvent, Role};
use ramvault_simulator::{Cluster, ClusterConfig, MessageKind};

const TIMEOUT: Duration = Duration::from_secs(5);

fn wait_until_all_vote(cluster: &mut Cluster) {
    assert!(cluster.run_until(TIMEOUT, |cluster| {
        cluster.get_members(0).iter().all(|&node| cluster.get_status(node).role == Role::Voter)
    }));
}

#[test]
fn joiners_that_start_at_different_times_share_one_seal() {
    for interval_ms in [0, 30, 60, 100, 200] {
        let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
        cluster.attach(0);
        let (segment, members, slots) = (cluster.get_record(0).segment, cluster.get_members(0), [1, 5, 9]);
        slots.iter().for_each(|&slot| cluster.kill(members[slot]));
        for slot in slots {
            cluster.run_for(Duration::from_millis(interval_ms));
            cluster.start_member(0, slot);
        }
        wait_until_all_vote(&mut cluster);
        assert_eq!(cluster.get_record(0).segment, segment.next(), "interval_ms {interval_ms}");
    }
}

#[test]
fn only_the_first_join_waits_for_a_member_that_stays_dead() {
    let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
    cluster.attach(0);
    cluster.kill(cluster.get_members(0)[12]);
    for (slot, timeout_ms) in [(1, 350), (5, 100)] {
        let joiner = cluster.restart_member(0, slot);
        let is_voter = |cluster: &Cluster| cluster.get_status(joiner).role == Role::Voter;
        assert!(cluster.run_until(Duration::from_millis(timeout_ms), is_voter), "slot {slot}");
        cluster.run_for(Duration::from_secs(1));
    }
}

#[test]
fn a_sealed_member_is_sent_no_entry_until_the_next_record() {
    let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
    let writer = cluster.attach(0);
    let accept_rule = cluster.hold_messages(|envelope| envelope.get_kind() == MessageKind::Accept);
    let (joiner, survivor) = (cluster.restart_member(0, 1), cluster.get_members(0)[2]);
    assert!(cluster.run_until(TIMEOUT, |cluster| cluster.get_status(survivor).is_sealed));
    cluster.begin_write(writer, 0, 1);
    cluster.run_for(Duration::from_millis(1));

    let copy_rule = cluster.copy_messages(move |envelope| {
        envelope.to == survivor
            && matches!(&envelope.message.body, Body::Write(write) if !write.entries.is_empty())
    });
    let expected = ArrayEvent::Committed { token: cluster.begin_write(writer, 1, 2) };
    cluster.run_for(Duration::from_millis(15));
    assert_eq!(cluster.remove_rule(copy_rule).len(), 0);

    cluster.release(accept_rule);
    assert!(cluster.run_until(TIMEOUT, |cluster| cluster.get_status(joiner).role == Role::Voter));
    assert!(std::iter::from_fn(|| cluster.poll_event()).any(|(_, event)| event == expected));
}
