//! The caps that a sweep cannot overflow, and what keeps them from the host.

use std::time::Duration;

use ramvault_protocol::{Limits, MemberConfig};
use ramvault_simulator::{Cluster, ClusterConfig, MessageKind};

/// Only a writer whose window is larger than the members' cap can exceed it.
#[test]
fn a_member_refuses_provisional_writes_beyond_its_cap() {
    let mut config = ClusterConfig::new(4, 1);
    (config.member.limits.provisional_writes, config.writer.limits.entry_writes) = (4, 1);
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    let acks = cluster.drop_messages(|sent| sent.get_kind() == MessageKind::Ack);
    let tokens = Vec::from_iter((0..8).map(|sector| cluster.begin_write(writer, sector, 1)));
    cluster.run_for(Duration::from_millis(5));
    assert!(members.iter().all(|&member| cluster.get_status(member).provisional_count == 4));
    cluster.remove_rule(acks);
    cluster.wait_until("every write commits", |cluster| cluster.is_committed(writer, tokens[7]));
}

#[test]
fn the_host_cannot_set_a_limit() {
    let limits = Limits { provisional_writes: 1, ..Limits::default() };
    let mut json = serde_json::to_value(MemberConfig { limits, ..MemberConfig::default() }).unwrap();
    assert_eq!(json.get("limits"), None);
    json["limits"] = serde_json::json!({ "provisional_writes": 1 });
    assert_eq!(serde_json::from_value::<MemberConfig>(json).unwrap(), MemberConfig::default());
}
