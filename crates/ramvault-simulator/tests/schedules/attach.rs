//! Only a signer that is still waiting, and can use the array, fences its owner.

use std::time::Duration;

use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayProbe};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Cluster, MessageKind, NodeId};

use crate::script::*;

const HOUR: Duration = Duration::from_secs(3600);

fn get_probe(cluster: &Cluster, writer: NodeId) -> Option<ArrayProbe> {
    cluster.iter_events(writer).rev().find_map(|event| match event {
        ArrayEvent::Probed(probe) => Some(*probe),
        _ => None,
    })
}

/// The standby's attach has timed out, and its process has exited.
#[test]
fn an_attach_of_an_exited_signer_does_not_fence_the_owner() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let standby = script.start_writer(0);
    let partition = script.isolate(&[standby, initial_members[12]]);
    script.submit(standby, ArrayCommand::Attach { epoch: None });
    script.run_for(Duration::from_secs(8));
    assert!(!script.is_attached(standby));
    script.kill(standby);
    script.run_for(HOUR);
    script.write(writer, SECTOR, V2);
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_fenced(writer), "an exited signer's request fenced the owner an hour later");
}

#[test]
fn a_request_that_an_isolated_member_has_kept_expires() {
    let mut script = Script::start();
    let (writer, member) = (script.writer, script.initial_members[12]);
    let requests = script.hold_messages(match_kind(MessageKind::Attach));
    let standby = script.begin_attach(0);
    script.wait_until_held("the member's request is sent", |envelope| envelope.to == member);
    script.kill(standby);
    let partition = script.isolate(&[member]);
    assert_eq!(script.deliver_held(|envelope| envelope.to == member), 1);
    script.run_for(HOUR);
    script.remove_rule(requests);
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_fenced(writer));
    script.resume_service(Written(V1));
}

/// The members were paused, and the requests waited in their sockets.
#[test]
fn a_request_that_arrives_an_hour_late_has_expired() {
    let mut script = Script::start();
    let requests = script.hold_messages(match_kind(MessageKind::Attach));
    let standby = script.begin_attach(0);
    script.wait_until("each member's request is sent", |cluster| cluster.iter_held().count() >= SLOT_COUNT);
    script.kill(standby);
    script.run_for(HOUR);
    script.release(requests);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_fenced(script.writer));
    script.resume_service(Written(V1));
}

#[test]
fn a_standby_without_a_read_quorum_does_not_fence_the_owner() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let standby = script.begin_attach(0);
    let restriction = script.restrict_writer(standby, &initial_members[..9]);
    script.run_for(SETTLING_TIME);
    assert!(script.get_record(0).is_owner(writer.get_key()), "the standby has fenced the owner");
    script.write(writer, SECTOR, V2);
    script.remove_rule(restriction);
    script.wait_until("the standby attaches", |cluster| cluster.is_attached(standby));
    script.resume_service(Written(V2));
}

#[test]
fn a_probe_tells_a_partition_of_the_members_from_one_of_the_standby() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let standby = script.start_writer(0);
    let restriction = script.restrict_writer(standby, &initial_members[..9]);
    script.submit(standby, ArrayCommand::Probe);
    script.run_for(SETTLING_TIME);
    assert_eq!(get_probe(&script, standby), None);

    // These three members lack a quorum, but the other ten serve the owner.
    let minority = script.isolate(&[standby, initial_members[0], initial_members[1], initial_members[2]]);
    script.run_for(SETTLING_TIME);
    assert_eq!(get_probe(&script, standby), None);
    script.remove_rule(minority);

    let partition = script.isolate(&initial_members[9..]);
    script.wait_until("the probe reports the partition", |cluster| {
        get_probe(cluster, standby).is_some_and(|probe| probe.is_partitioned && !probe.is_reachable)
    });
    script.kill(standby);
    script.run_for(SETTLING_TIME);
    script.remove_rule(partition);
    script.remove_rule(restriction);

    // Nothing has crossed the healed partition yet.
    let standby = script.start_writer(0);
    let restriction = script.restrict_writer(standby, &initial_members[..9]);
    script.submit(standby, ArrayCommand::Probe);
    script.run_for(SETTLING_TIME);
    assert_eq!(get_probe(&script, standby), None);
    script.remove_rule(restriction);
    let expected = ArrayProbe {
        epoch: 1,
        is_reachable: true,
        is_owner_connected: true,
        format: ramvault_protocol::RecordFormat::V6,
        ..Default::default()
    };
    script.wait_until("the probe reports the owner", |cluster| get_probe(cluster, standby) == Some(expected));
    script.write(writer, SECTOR, V2);
    script.resume_service(Written(V2));
}

/// A cutover ignores the first result, and the signer's close waits for the second.
#[test]
fn each_probe_of_a_fenced_writer_reports_a_quorum() {
    let mut script = Script::start();
    let writer = script.writer;
    script.attach(0);
    script.begin_confirm(writer);
    script.wait_until("the writer is fenced", |cluster| cluster.is_fenced(writer));
    let count_quorums = |cluster: &Cluster| {
        let is_quorum =
            |event: &&ArrayEvent| matches!(event, ArrayEvent::Probed(probe) if probe.is_reachable);
        cluster.iter_events(writer).filter(is_quorum).count()
    };
    for _ in 0..2 {
        let previous_count = count_quorums(&script);
        script.submit(writer, ArrayCommand::Probe);
        script.run_for(SETTLING_TIME);
        assert!(count_quorums(&script) > previous_count, "the probe reported no quorum");
    }
}
