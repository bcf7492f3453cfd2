//! A signer of protocol version 5 writes no headers, and does not notice a majority seal. So record format 6 refuses it.

use ramvault_protocol::RecordFormat;

use super::*;

/// Replaces the script's writer by one of version 5.
fn attach_old_writer(script: &mut Script) -> NodeId {
    let writer = script.start_writer_in_version_5(0);
    script.submit(writer, ArrayCommand::Attach { epoch: None });
    script.wait_until("the writer attaches", |cluster| cluster.is_attached(writer));
    writer
}

/// Like `attach_old_writer`, in an array whose members of release 0.4.0 still store its writes.
fn attach_admitted_old_writer(script: &mut Script) -> NodeId {
    script.admit_version_5_writes();
    attach_old_writer(script)
}

fn is_acknowledged(cluster: &Cluster, writer: NodeId, token: u64) -> bool {
    cluster.iter_events(writer).any(|event| *event == ArrayEvent::Acknowledged { token })
}

/// Commits `V2` on slots 0 to 9 alone, and tells them so.
fn commit_without_three_members(script: &mut Script, writer: NodeId) {
    let initial_members = script.initial_members.clone();
    let outage = script.isolate(&initial_members[10..]);
    script.restrict_writer(writer, &initial_members[..10]);
    script.write(writer, SECTOR, V2);
    let version = script.get_commit(0);
    script.wait_until("the holders apply the write", |cluster| {
        initial_members[..10].iter().all(|&member| cluster.get_status(member).commit == version)
    });
    script.remove_rule(outage);
}

#[test]
fn no_seal_gives_up_a_line_that_nobody_can_name() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (attach_admitted_old_writer(&mut script), script.initial_members.clone());
    commit_without_three_members(&mut script, writer);
    script.kill(writer);
    initial_members.iter().for_each(|&member| script.set_owner_connected(member, false));
    script.isolate(&initial_members[..6]);
    script.order_recovery(0, &initial_members[..6]);
    script.run_for(SETTLING_TIME);
    assert!(script.get_status(initial_members[12]).is_sealed && !has_majority_sealed(&script));
    script.resume_service(Written(V2));
}

/// Waiting would lose the volume, although its signer has the value and will write it back.
#[test]
fn a_committed_line_without_a_header_is_left_to_its_connected_signer() {
    let mut script = start_cache_array();
    let writer = attach_admitted_old_writer(&mut script);
    commit_without_three_members(&mut script, writer);
    restart_members(&mut script, 0..6);
    script.wait_until("the seal ends", has_majority_sealed);
    script.heal();
    wait_until_recovered(&mut script);
    assert_eq!(script.read(writer, SECTOR), Corrupt);
    script.write(writer, SECTOR, V2);
    check_recovery(script, Written(V2));
}

#[test]
fn an_old_signer_acknowledges_no_line_without_its_body() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (attach_admitted_old_writer(&mut script), script.initial_members.clone());
    script.restrict_writer(writer, &initial_members[3..10]);
    let outage = script.isolate(&initial_members[..4]);
    let token = script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(5));
    script.order_recovery(0, &initial_members[..4]);
    script.run_for(SETTLING_TIME);
    assert!(script.get_status(initial_members[12]).is_sealed && !has_majority_sealed(&script));
    assert!(!script.is_committed(writer, token));
    script.remove_rule(outage);
    script.heal();
    script.wait_until("the write is acknowledged", |cluster| is_acknowledged(cluster, writer, token));
    script.resume_service(Written(V2));
}

#[test]
fn an_old_signer_continues_after_a_seal_that_lost_no_line() {
    let mut script = start_cache_array();
    let writer = attach_admitted_old_writer(&mut script);
    script.write(writer, SECTOR, V3);
    script.wait_until_stable(writer);
    restart_members(&mut script, 0..6);
    let token = script.begin_write(writer, SECTOR, V2);
    script.wait_until("the write is acknowledged", |cluster| is_acknowledged(cluster, writer, token));
    check_recovery(script, Written(V2));
}

#[test]
fn format_6_stores_no_write_of_an_old_signer() {
    for mut script in [Script::start(), start_cache_array()] {
        let writer = attach_old_writer(&mut script);
        let token = script.begin_write(writer, SECTOR, V2);
        script.run_for(SETTLING_TIME);
        assert!(!is_acknowledged(&script, writer, token));
        script.kill(writer);
        let writer = script.attach(0);
        assert_eq!(script.read(writer, SECTOR), Written(V1));
    }
}

/// Four losses would leave 6 shards of a line that no header names.
#[test]
fn min_release_waits_until_every_member_has_each_line_without_a_header() {
    for has_later_segment in [false, true] {
        let mut script = Script::start_with(|config| {
            (config.geometry, config.initial_release) = (Geometry::new(7, 6, 32).unwrap(), FIRST_RELEASE + 1)
        });
        let (writer, initial_members) = (attach_old_writer(&mut script), script.initial_members.clone());
        commit_without_three_members(&mut script, writer);
        let outage = script.isolate(&initial_members[10..]);
        script.kill(writer);
        if has_later_segment {
            script.attach(0);
        }
        script.request_min_release(initial_members[0], FIRST_RELEASE + 1);
        script.run_for(SETTLING_TIME);
        assert_eq!(script.get_record(0).format, RecordFormat::V5, "has_later_segment {has_later_segment}");

        script.remove_rule(outage);
        script.wait_until_at_rest();
        script.request_min_release(initial_members[0], FIRST_RELEASE + 1);
        script.wait_until("the format rises", |cluster| cluster.get_record(0).format == RecordFormat::V6);
        restart_members(&mut script, 0..6);
        check_recovery(script, Written(V2));
    }
}

/// The write commits between the request and its seal.
#[test]
fn a_pending_min_release_ends_with_a_new_line_without_a_header() {
    let mut script = Script::start_with(|config| {
        (config.geometry, config.initial_release) = (Geometry::new(7, 6, 32).unwrap(), FIRST_RELEASE + 1)
    });
    let (writer, initial_members) = (attach_old_writer(&mut script), script.initial_members.clone());
    script.wait_until_at_rest();
    let probes = script.drop_messages(match_kind(MessageKind::Probe));
    script.request_min_release(initial_members[0], FIRST_RELEASE + 1);
    commit_without_three_members(&mut script, writer);
    script.isolate(&initial_members[10..]);
    script.remove_rule(probes);
    script.run_for(SETTLING_TIME);
    let segment = script.get_record(0).segment;
    script.run_for(SETTLING_TIME);
    assert_eq!((script.get_record(0).format, script.get_record(0).segment), (RecordFormat::V5, segment));
}

/// No enclave sees the signer, so each passes the request on. The signer returns with a write that it began before.
#[test]
fn min_release_beside_a_cut_off_old_signer_loses_no_acknowledged_write() {
    for (is_cache_array, loss_count) in [(false, 0), (true, 0), (true, 6)] {
        let mut script = Script::start_with(|config| {
            config.initial_release = FIRST_RELEASE + 1;
            if is_cache_array {
                config.geometry = Geometry::new(7, 6, 32).unwrap();
            }
        });
        let (writer, initial_members) = (attach_old_writer(&mut script), script.initial_members.clone());
        script.write(writer, SECTOR, V2);
        script.wait_until_at_rest();
        let outage = script.isolate(&[writer]);
        initial_members.iter().for_each(|&member| script.set_owner_connected(member, false));
        let token = script.begin_write(writer, SECTOR, V3);
        script.request_min_release(initial_members[0], FIRST_RELEASE + 1);
        script.wait_until("the format rises", |cluster| cluster.get_record(0).format == RecordFormat::V6);

        script.remove_rule(outage);
        initial_members.iter().for_each(|&member| script.set_owner_connected(member, true));
        script.run_for(SETTLING_TIME);
        assert!(!is_acknowledged(&script, writer, token) && !script.is_committed(writer, token));
        restart_members(&mut script, 0..loss_count);
        match loss_count {
            0 => script.resume_service(Written(V2)),
            _ => check_recovery(script, Written(V2)),
        }
    }
}
