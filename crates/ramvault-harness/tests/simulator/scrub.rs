//! The scrub reaches every range.

use std::time::Duration;

use ramvault_harness::simulator::{Cluster, ClusterConfig, Corruption, MessageKind};

#[test]
fn an_array_that_never_committed_is_scrubbed() {
    let mut config = ClusterConfig::new(10, 3);
    config.member.scrub_period = Duration::from_secs(1);
    let mut cluster = Cluster::new(config);
    let member = cluster.get_members(0)[5];
    cluster.corrupt(member, 0, Corruption::FlipBit(0));
    cluster.wait_until("the cell is repaired", |cluster| cluster.get_status(member).counters.repairs == 1);
    assert_eq!(cluster.get_commit(0).0, 0);
}

#[test]
fn a_range_whose_scrub_was_cancelled_is_scrubbed_next() {
    let mut config = ClusterConfig::new(4, 1);
    config.sector_counts = vec![16];
    config.member.scrub_period = Duration::from_secs(60);
    let mut cluster = Cluster::new(config);
    let scrubber = cluster.get_members(0)[0];
    let mut scrub_without_replies = || {
        let rule =
            cluster.hold_messages(move |sent| sent.from == scrubber && sent.get_kind() == MessageKind::Fetch);
        cluster.wait_until("the scrub asks", |cluster| cluster.iter_held().count() > 0);
        // The new record cancels the gather.
        cluster.attach(0);
        match cluster.remove_rule(rule).swap_remove(0).message.body {
            ramvault_protocol::message::Body::Fetch(fetch) => fetch.sectors,
            body => panic!("the rule held {body:?}"),
        }
    };
    assert_eq!(scrub_without_replies(), scrub_without_replies());
}
