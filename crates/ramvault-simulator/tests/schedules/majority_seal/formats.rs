//! The majority seal starts only when no node of protocol version 5 can drop a record's fields.

use std::sync::Arc;

use ramvault_protocol::{Message, Record, RecordFormat, RecoverError};
use ramvault_simulator::ClusterConfig;

use super::*;

/// Starts a cache array whose `min_release` still admits an earlier release.
fn start_upgraded_array() -> Script {
    let script = Script::start_with(|config| {
        (config.geometry, config.initial_release) = (Geometry::new(7, 6, 32).unwrap(), FIRST_RELEASE + 1)
    });
    assert_eq!(script.get_record(0).format, RecordFormat::V5);
    script
}

#[track_caller]
fn raise_min_release(script: &mut Script, member: NodeId) {
    script.request_min_release(member, FIRST_RELEASE + 1);
    script.wait_until("min_release rises", |cluster| cluster.get_record(0).min_release > FIRST_RELEASE);
    script.wait_until_at_rest();
}

#[test]
fn a_new_array_recovers_before_its_first_attach() {
    let mut cluster = Cluster::new(ClusterConfig::new(7, 6));
    restart_members(&mut cluster, 0..6);
    wait_until_recovered(&mut cluster);
    assert_eq!(cluster.get_record(0).format, RecordFormat::V6);
}

#[test]
fn an_array_that_admits_an_earlier_release_has_no_majority_seal() {
    let mut script = start_upgraded_array();
    let initial_members = script.initial_members.clone();
    restart_members(&mut script, 0..4);
    let order = script.create_recover_order(0, &initial_members[..4]);
    assert_eq!(script.request_recovery(initial_members[4], &order), Err(RecoverError::Unsupported));
    assert_no_member_seals(&mut script);
    assert!(probe_array(&mut script).is_lost());
}

#[test]
fn the_seal_that_ends_an_upgrade_sets_the_format() {
    let mut script = start_upgraded_array();
    let proposer = script.initial_members[0];
    raise_min_release(&mut script, proposer);
    assert_eq!(script.get_record(0).format, RecordFormat::V6);
    restart_members(&mut script, 0..6);
    check_recovery(script, Written(V1));
}

/// A rollback signs the earlier binary with a higher release number.
#[test]
fn a_member_of_another_release_keeps_the_old_format() {
    let mut script = start_upgraded_array();
    let initial_members = script.initial_members.clone();
    script.kill(initial_members[12]);
    let joiner = script.start_clone(0, 12, FIRST_RELEASE + 2);
    script.wait_until_role(joiner, Role::Voter);
    raise_min_release(&mut script, initial_members[0]);
    assert_eq!(script.get_record(0).format, RecordFormat::V5);
}

#[test]
fn a_member_takes_no_record_from_a_signer_of_version_5() {
    let mut script = start_cache_array();
    let writer = script.writer;
    let joiner = restart_members(&mut script, 0..4)[0];
    let outage = script.drop_messages(move |envelope| {
        envelope.to == joiner
            && matches!(&envelope.message.body, Body::Record(record) if record.is_from_majority_seal())
    });
    script.wait_until("the seal ends", has_majority_sealed);
    let blank = script.start_clone(0, 1, FIRST_RELEASE);
    let record = script.get_record(0).clone();
    let copy = Record { format: RecordFormat::V5, majority_segment: Segment(0), ..Record::clone(&record) };
    let message = Message { segment: record.segment, body: Body::Record(Arc::new(copy)) };
    for to in [joiner, blank] {
        script.deliver(Envelope { from: writer, to, message: message.clone() });
        assert!(script.get_status(to).record.segment < record.segment);
    }
    script.kill(blank);
    script.remove_rule(outage);
    check_recovery(script, Written(V1));
}
