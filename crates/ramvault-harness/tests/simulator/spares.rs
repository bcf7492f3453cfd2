//! When a writer omits spares, and that it supplies them without any traffic between members.

use std::time::Duration;

use ramvault_harness::simulator::MessageKind::{CatchUp, Write};
use ramvault_harness::simulator::{Cluster, ClusterConfig, NodeId, ReadValue};
use ramvault_protocol::message::Body;
use ramvault_protocol::{Content, SparePolicy};

/// Returns a stable array that drops every catch-up request, with its writer and members.
fn start_cluster(spare_policy: SparePolicy) -> (Cluster, NodeId, Vec<NodeId>) {
    let mut config = ClusterConfig::new(10, 3);
    config.writer.spare_policy = spare_policy;
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    cluster.drop_messages(|sent| sent.get_kind() == CatchUp);
    (cluster, writer, members)
}

/// Commits a write, and returns for each copy of it that `member` was sent whether it had a spare.
fn trace_write(cluster: &mut Cluster, writer: NodeId, member: NodeId, value: u64) -> Vec<bool> {
    let rule = cluster.copy_messages(move |sent| sent.to == member && sent.get_kind() == Write);
    cluster.write(writer, 0, value);
    let (geometry, version) = (cluster.get_config().geometry, cluster.get_commit(0));
    let entries = cluster.remove_rule(rule).into_iter().flat_map(|sent| match sent.message.body {
        Body::Write(write) => write.entries,
        _ => Vec::new(),
    });
    (entries.filter(|entry| entry.version == version))
        .map(|entry| matches!(entry.shards.get(geometry, 0).content, Content::Data { spare: Some(_), .. }))
        .collect()
}

#[test]
fn spares_are_sent_only_while_a_member_is_late() {
    let (mut cluster, writer, members) = start_cluster(SparePolicy::OnDemand);
    assert_eq!(trace_write(&mut cluster, writer, members[0], 2), [false]);

    let laggard = members[12];
    let lag = cluster.hold_messages(move |sent| sent.to == laggard);
    assert_eq!(trace_write(&mut cluster, writer, members[0], 3), [false, true]);
    assert_eq!(trace_write(&mut cluster, writer, members[0], 4), [true]);

    cluster.release(lag);
    cluster.wait_until_stable(writer);
    assert_eq!(trace_write(&mut cluster, writer, members[0], 5), [false]);
}

#[test]
fn a_write_whose_spares_were_supplied_survives_the_loss_of_three_holders() {
    let (mut cluster, writer, members) = start_cluster(SparePolicy::OnDemand);
    cluster.isolate(&members[10..]);
    cluster.write(writer, 0, 2);
    for node in [writer, members[0], members[1], members[2]] {
        cluster.kill(node);
    }
    cluster.heal();
    let successor = cluster.attach(0);
    assert_eq!(cluster.read(successor, 0), ReadValue::Written(2));
}

#[test]
fn a_committed_entry_that_is_not_stable_gets_its_spares_too() {
    let (mut cluster, writer, members) = start_cluster(SparePolicy::OnDemand);
    cluster.write(writer, 1, 2);
    cluster.kill(members[12]);
    cluster.write(writer, 0, 3);
    let supplied_count = |&member: &NodeId| cluster.get_status(member).counters.supplied_spares;
    assert!(members.iter().take(12).filter(|member| supplied_count(member) == 2).count() >= 8);
}

#[test]
fn lost_spares_are_sent_again() {
    let (mut cluster, writer, members) = start_cluster(SparePolicy::OnDemand);
    cluster.kill(members[12]);
    let token = cluster.begin_write(writer, 0, 2);
    cluster.wait_until("a member has the entry", |cluster| {
        cluster.get_status(members[0]).provisional_count == 1
    });
    let loss = cluster.drop_messages(|sent| sent.get_kind() == Write);
    cluster.run_for(Duration::from_millis(5));
    assert!(!cluster.is_committed(writer, token));
    cluster.remove_rule(loss);
    cluster.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
}

#[test]
fn spares_are_omitted_while_queues_lengthen_the_round_trip() {
    let (mut cluster, writer, members) = start_cluster(SparePolicy::UnlessCongested);
    assert_eq!(trace_write(&mut cluster, writer, members[0], 2), [true]);
    for _ in 0..10 {
        let queue = cluster.hold_messages(|sent| sent.get_kind() == Write);
        cluster.begin_write(writer, 0, 3);
        cluster.run_for(Duration::from_millis(8));
        cluster.release(queue);
        cluster.run_for(Duration::from_micros(150));
    }
    cluster.run_for(Duration::from_millis(1));
    assert_eq!(trace_write(&mut cluster, writer, members[0], 4), [false]);
    (0..20).for_each(|_| cluster.write(writer, 0, 5));
    assert_eq!(trace_write(&mut cluster, writer, members[0], 6), [true]);
}
