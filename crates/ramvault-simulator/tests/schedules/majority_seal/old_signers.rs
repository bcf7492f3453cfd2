//! A signer of protocol version 5 writes no headers, and does not notice a majority seal.

use super::*;

/// Replaces the script's writer by one of version 5.
fn attach_old_writer(script: &mut Script) -> NodeId {
    let writer = script.start_writer_in_version_5(0);
    script.submit(writer, ArrayCommand::Attach { epoch: None });
    script.wait_until("the writer attaches", |cluster| cluster.is_attached(writer));
    writer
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
    let (writer, initial_members) = (attach_old_writer(&mut script), script.initial_members.clone());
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
    let writer = attach_old_writer(&mut script);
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
    let (writer, initial_members) = (attach_old_writer(&mut script), script.initial_members.clone());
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
    let writer = attach_old_writer(&mut script);
    script.write(writer, SECTOR, V3);
    script.wait_until_stable(writer);
    restart_members(&mut script, 0..6);
    let token = script.begin_write(writer, SECTOR, V2);
    script.wait_until("the write is acknowledged", |cluster| is_acknowledged(cluster, writer, token));
    check_recovery(script, Written(V2));
}

/// The acknowledgment of a write-back would release the line, which is the only copy.
#[test]
fn a_recovered_home_acknowledges_no_write_of_an_old_signer() {
    let mut script = Script::start();
    let (writer, initial_members) = (attach_old_writer(&mut script), script.initial_members.clone());
    let restriction = script.restrict_writer(writer, &initial_members[6..9]);
    let token = script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(5));
    restart_members(&mut script, 0..6);
    script.order_recovery(0, &initial_members[..6]);
    script.wait_until("the seal ends", has_majority_sealed);
    script.remove_rule(restriction);
    wait_until_recovered(&mut script);
    script.run_for(SETTLING_TIME);
    assert!(script.is_committed(writer, token), "the seal has rolled the write back");
    assert!(!is_acknowledged(&script, writer, token));
    check_recovery_with(script, |_| Corrupt);
}
