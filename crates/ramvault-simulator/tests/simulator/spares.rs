//! Which shards a writer sends, and that the writes that they commit survive three losses.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{CellLayout, Content};
use ramvault_simulator::MessageKind::{CatchUp, Write};
use ramvault_simulator::{Cluster, ClusterConfig, Corruption, NodeId, ReadValue, RuleId};

/// The margin of a home array, the margin of a cache array with spares, and a cache array without.
const SHAPES: [((usize, usize), usize); 3] = [((10, 3), 0), ((10, 3), 2), ((7, 6), 2)];

fn create_config(((data_count, parity_count), late_member_margin): ((usize, usize), usize)) -> ClusterConfig {
    let mut config = ClusterConfig::new(data_count, parity_count);
    config.writer.late_member_margin = late_member_margin;
    config
}

/// Returns a stable array with its writer and members.
fn start_cluster(config: ClusterConfig) -> (Cluster, NodeId, Vec<NodeId>) {
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    (cluster, writer, members)
}

/// Returns the numbers of primaries and spares that arrive during `action`, except where an older rule holds them.
fn count_shards(cluster: &mut Cluster, action: impl FnOnce(&mut Cluster)) -> (usize, usize) {
    let rule = cluster.copy_messages(|sent| matches!(sent.get_kind(), Write | CatchUp));
    action(cluster);
    let (geometry, mut counts) = (cluster.get_config().geometry, (0, 0));
    for sent in cluster.remove_rule(rule) {
        let Body::Write(write) = sent.message.body else { panic!("a member asked its peers for shards") };
        for shards in write.entries.iter().flat_map(|entry| entry.shards.iter(geometry)) {
            if let Content::Data { primary, spare } = shards.content {
                counts = (counts.0 + usize::from(primary.is_some()), counts.1 + usize::from(spare.is_some()));
            }
        }
    }
    counts
}

fn count_shards_of_write(cluster: &mut Cluster, writer: NodeId, value: u64) -> (usize, usize) {
    count_shards(cluster, |cluster| {
        cluster.write(writer, 0, value);
        cluster.run_for(Duration::from_millis(30));
    })
}

#[test]
fn the_timely_members_get_a_fixed_number_of_shards_and_none_twice() {
    let expected_counts = [
        [(13, 0), (12, 4), (11, 5), (10, 6)],
        [(13, 7), (12, 8), (11, 9), (10, 10)],
        [(13, 0), (12, 0), (11, 0), (10, 0)],
    ];
    for (shape, expected) in SHAPES.into_iter().zip(expected_counts) {
        for (late_count, expected) in expected.into_iter().enumerate() {
            let (mut cluster, writer, members) = start_cluster(create_config(shape));
            let late_members = members[..late_count].to_vec();
            let lag = cluster.hold_messages(move |sent| late_members.contains(&sent.to));
            let (primary_count, spare_count) = count_shards_of_write(&mut cluster, writer, 2);
            assert!(primary_count == expected.0 && spare_count <= expected.1, "{shape:?}, {late_count} late");
            assert_eq!(count_shards_of_write(&mut cluster, writer, 3), expected, "{shape:?}");

            cluster.release(lag);
            cluster.wait_until_stable(writer);
            let healthy_spare_count = if shape == SHAPES[1] { 7 } else { 0 };
            assert_eq!(count_shards_of_write(&mut cluster, writer, 4), (13, healthy_spare_count));
        }
    }
}

#[test]
fn a_delay_common_to_all_members_adds_no_shard() {
    for shape in SHAPES {
        let (mut cluster, writer, _) = start_cluster(create_config(shape));
        let expected = count_shards_of_write(&mut cluster, writer, 2);
        for delay_ms in [1, 8, 50, 400] {
            let queue = cluster.hold_messages(|sent| sent.get_kind() == Write);
            let actual = count_shards(&mut cluster, |cluster| {
                let token = cluster.begin_write(writer, 0, 3);
                cluster.run_for(Duration::from_millis(delay_ms));
                cluster.release(queue);
                cluster.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
                cluster.run_for(Duration::from_millis(30));
            });
            assert_eq!(actual, expected, "{shape:?}, delay {delay_ms} ms");
        }
    }
}

#[test]
fn members_within_the_margin_do_not_delay_a_commit() {
    for (shape, late_count) in [(SHAPES[1], 2), (SHAPES[2], 3)] {
        let (mut cluster, writer, members) = start_cluster(create_config(shape));
        cluster.hold_messages(move |sent| members[..late_count].contains(&sent.to));
        let token = cluster.begin_write(writer, 0, 2);
        // One round trip takes 200 us.
        cluster.run_for(Duration::from_micros(300));
        assert!(cluster.is_committed(writer, token), "{shape:?}");
    }
}

#[test]
fn a_write_without_three_members_survives_the_loss_of_its_three_largest_holders() {
    for shape in SHAPES {
        let (mut cluster, writer, members) = start_cluster(create_config(shape));
        cluster.isolate(&members[10..]);
        // The members never learn of the commit, so only the seal's count keeps the write.
        let commit = cluster.get_commit(0);
        cluster.drop_messages(move |sent| {
            sent.from == writer && matches!(&sent.message.body, Body::Write(write) if write.commit > commit)
        });
        cluster.write(writer, 0, 2);
        for node in [writer, members[0], members[1], members[2]] {
            cluster.kill(node);
        }
        cluster.heal();
        let successor = cluster.attach(0);
        assert_eq!(cluster.read(successor, 0), ReadValue::Written(2), "{shape:?}");
    }
}

#[test]
fn a_long_outage_makes_no_member_decode_spares() {
    let (mut cluster, writer, members) = start_cluster(create_config(SHAPES[0]));
    cluster.kill(members[12]);
    cluster.write(writer, 1, 2);
    // The other members get the spares that they lack, so that a seal finds nothing to decode.
    let (primary_count, _) = count_shards(&mut cluster, |cluster| cluster.run_for(Duration::from_secs(10)));
    assert_eq!(primary_count, 0);
    assert!(
        members[..12]
            .iter()
            .all(|&member| cluster.get_member(member).progress().protected == cluster.get_commit(0))
    );
    assert_eq!(count_shards_of_write(&mut cluster, writer, 3), (12, 12));
}

/// Commits value 2, isolates `members[0]` before it learns of that, and kills `writer`. Returns the isolation.
fn hide_commit_from_first_member(cluster: &mut Cluster, writer: NodeId, members: &[NodeId]) -> RuleId {
    cluster.write(writer, 0, 2);
    let (laggard, version) = (members[0], cluster.get_commit(0));
    let isolation = cluster.isolate(&[laggard]);
    cluster.wait_until("the others apply the write", |cluster| {
        members[1..].iter().all(|&member| cluster.get_status(member).commit == version)
    });
    cluster.kill(writer);
    isolation
}

#[test]
fn a_write_survives_a_holder_that_misses_its_commit_and_two_records() {
    for shape in SHAPES {
        let (mut cluster, writer, members) = start_cluster(create_config(shape));
        let isolation = hide_commit_from_first_member(&mut cluster, writer, &members);
        let successors = [cluster.attach(0), cluster.attach(0)];

        // The laggard cannot tell whether its entry was rolled back, so it erases it.
        members[1..4].iter().for_each(|&member| cluster.kill(member));
        cluster.remove_rule(isolation);
        assert_eq!(cluster.read(successors[1], 0), ReadValue::Written(2), "{shape:?}");
        let counters = cluster.get_status(members[0]).counters;
        assert_eq!((counters.distant_installs, counters.rollbacks), (1, 1));
    }
}

#[test]
fn no_level_passes_a_write_that_only_a_holder_without_its_commit_can_complete() {
    let (mut cluster, writer, members) = start_cluster(create_config(SHAPES[0]));
    let isolation = hide_commit_from_first_member(&mut cluster, writer, &members);
    // Ten shards remain, and the laggard has one of them.
    let shard_bit = 8 * CellLayout::HEADER_BYTES;
    members[1..4].iter().for_each(|&member| cluster.corrupt(member, 0, Corruption::FlipBit(shard_bit)));
    for _ in 0..2 {
        let successor = cluster.begin_attach(0);
        cluster.run_for(Duration::from_secs(10));
        cluster.kill(successor);
    }
    assert!(!cluster.has_exceeded_limit(0));
    cluster.remove_rule(isolation);
    let successor = cluster.attach(0);
    assert_eq!(cluster.read(successor, 0), ReadValue::Written(2));
}

#[test]
fn lost_spares_are_sent_again() {
    let (mut cluster, writer, members) = start_cluster(create_config(SHAPES[0]));
    cluster.hold_messages({
        let laggard = members[12];
        move |sent| sent.to == laggard
    });
    let token = cluster.begin_write(writer, 0, 2);
    cluster.wait_until("a member has the entry", |cluster| {
        cluster.get_status(members[0]).provisional_count == 1
    });
    let loss = cluster.drop_messages(|sent| sent.get_kind() == Write);
    cluster.run_for(Duration::from_millis(50));
    assert!(!cluster.is_committed(writer, token));
    cluster.remove_rule(loss);
    cluster.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
}

#[test]
fn a_member_that_stops_before_its_spares_arrive_is_replaced_by_the_next() {
    let (mut cluster, writer, members) = start_cluster(create_config(SHAPES[0]));
    let (laggard, holder) = (members[12], members[0]);
    cluster.hold_messages(move |sent| sent.to == laggard);
    let token = cluster.begin_write(writer, 0, 2);
    cluster.run_for(Duration::from_millis(1));
    cluster.hold_messages(move |sent| sent.to == holder);
    cluster.run_for(Duration::from_millis(50));
    assert!(cluster.is_committed(writer, token));
}
