//! The scrub reaches every range.

use std::time::Duration;

use ramvault_simulator::{Cluster, ClusterConfig, Corruption, MessageKind};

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

const SCRUB_PERIOD: Duration = Duration::from_secs(20);

/// Corrupts every sector of slot 5 after `add_fault`, and requires their repair within two scrub periods.
fn assert_scrub_coverage(sector_count: u32, corruption: &Corruption, add_fault: impl Fn(&mut Cluster)) {
    let mut config = ClusterConfig::new(10, 3);
    (config.sector_counts, config.member.scrub_period) = (vec![sector_count], SCRUB_PERIOD);
    let mut cluster = Cluster::new(config);
    let (writer, member) = (cluster.attach(0), cluster.get_members(0)[5]);
    (0..sector_count).for_each(|sector| cluster.write(writer, sector, 1));
    cluster.wait_until_stable(writer);
    add_fault(&mut cluster);
    (0..sector_count).for_each(|sector| cluster.corrupt(member, sector, corruption.clone()));
    cluster.run_for(2 * SCRUB_PERIOD);
    assert!(cluster.get_status(member).counters.repairs >= sector_count.into(), "{corruption:?}");
    assert!(cluster.get_down_slots(0).is_empty(), "{corruption:?}");
}

#[test]
fn the_ranges_of_silent_slots_are_scrubbed() {
    for corruption in [Corruption::FlipBit(0), Corruption::FlipBitAndRetag(0)] {
        for (sector_count, slots) in [(16, [0, 7]), (16, [12, 0]), (16, [2, 3]), (14, [0, 1]), (1, [0, 1])] {
            assert_scrub_coverage(sector_count, &corruption, |cluster| {
                let members = cluster.get_members(0);
                cluster.isolate(&slots.map(|slot| members[slot]));
            });
        }
    }
}

/// Slot 0 answers every peer, so none takes its ranges, and it finishes no gather.
#[test]
fn bad_tags_are_found_in_the_ranges_of_a_member_without_a_quorum() {
    assert_scrub_coverage(16, &Corruption::FlipBit(0), |cluster| {
        let scrubber = cluster.get_members(0)[0];
        cluster.drop_messages(move |sent| sent.from == scrubber && sent.get_kind() == MessageKind::Fetch);
    });
}

#[test]
fn writes_above_stable_are_scrubbed_while_a_slot_is_silent() {
    assert_scrub_coverage(16, &Corruption::FlipBitAndRetag(0), |cluster| {
        cluster.isolate(&cluster.get_members(0)[..1]);
        let writer = cluster.attach(0);
        (0..16).for_each(|sector| cluster.write(writer, sector, 2));
        cluster.run_for(Duration::from_secs(1));
    });
}
