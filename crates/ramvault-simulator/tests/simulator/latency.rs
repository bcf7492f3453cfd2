//! The sweep delays only a share of the messages. Here every message takes half a round trip.

use std::collections::VecDeque;
use std::time::Duration;

use ramvault_protocol::{Role, Timestamp};
use ramvault_simulator::{Cluster, ClusterConfig, Envelope, NodeId, ReadValue};

/// In simulated time, so the limit does not depend on the machine.
const MAX_ROUND_TRIPS: u32 = 100;

struct DistantCluster {
    cluster: Cluster,
    round_trip: Duration,
    in_flight: VecDeque<(Timestamp, Envelope)>,
}

#[derive(Debug, Default)]
struct LoadReport {
    /// The steps in which the writer has sent anything. Each is one packet to every member.
    send_count: u32,
    /// Relative to the round trip.
    max_latency_percent: u32,
}

impl DistantCluster {
    /// Delays only the messages of the members of `slots`. Returns an attached writer too.
    fn start_with_distant_slots(slots: &[usize], round_trip: Duration) -> (Self, NodeId) {
        let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
        let (writer, members) = (cluster.attach(0), cluster.get_members(0));
        cluster.write(writer, 0, 1);
        cluster.wait_until_stable(writer);
        let distant_members = Vec::from_iter(slots.iter().map(|&slot| members[slot]));
        cluster
            .hold_messages(move |sent| sent.involves_any(&distant_members) && !sent.involves_any(&[writer]));
        (Self { cluster, round_trip, in_flight: VecDeque::new() }, writer)
    }

    /// Delays every message, and limits the open entries as the library does for a cache array.
    fn start_with_distant_writer(round_trip: Duration) -> (Self, NodeId) {
        let mut config = ClusterConfig::new(10, 3);
        (config.sector_counts, config.writer.max_open_entries) = (vec![256], 4);
        let mut cluster = Cluster::new(config);
        cluster.hold_messages(|_| true);
        let writer = cluster.begin_attach(0);
        let mut distant = Self { cluster, round_trip, in_flight: VecDeque::new() };
        distant.wait_until("the writer attaches", |cluster| cluster.is_attached(writer));
        (distant, writer)
    }

    /// Starts 100 writes per round trip, and as many reads if `is_reading`. It measures 10 round trips after 10 others.
    fn measure_load(&mut self, writer: NodeId, is_reading: bool) -> LoadReport {
        let (mut writes, mut reads, mut report) = (VecDeque::new(), VecDeque::new(), LoadReport::default());
        for step in 0..2_000 {
            if step == 1_000 {
                report = LoadReport::default();
            }
            let Self { cluster, round_trip, .. } = self;
            writes.push_back((step, cluster.begin_write(writer, step % 128, step.into())));
            reads.extend(is_reading.then(|| (step, cluster.begin_read(writer, 128 + step % 128))));
            let duration = *round_trip / 100;
            self.run_for(duration);
            let Self { cluster, in_flight, round_trip } = &*self;
            let arrival_time = cluster.get_time() - duration + *round_trip / 2;
            let mut new_messages = in_flight.iter().rev().take_while(|(time, _)| *time == arrival_time);
            report.send_count += u32::from(new_messages.any(|(_, sent)| sent.from == writer));
            while let Some((start, _)) = writes
                .pop_front_if(|(_, token)| cluster.is_committed(writer, *token))
                .or_else(|| reads.pop_front_if(|(_, token)| cluster.get_read_value(writer, *token).is_some()))
            {
                report.max_latency_percent = report.max_latency_percent.max(step - start);
            }
        }
        assert!(
            writes.len() < 200 && reads.len() < 200,
            "{} writes and {} reads are open",
            writes.len(),
            reads.len()
        );
        report
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.cluster.get_time() + duration;
        self.wait_until("the duration has passed", |cluster| cluster.get_time() >= end_time);
    }

    fn wait_until(&mut self, description: &str, condition: impl Fn(&Cluster) -> bool) {
        let Self { cluster, round_trip, in_flight } = self;
        let start = cluster.get_time();
        while !condition(cluster) {
            let now = cluster.get_time();
            assert!(now < start + *round_trip * MAX_ROUND_TRIPS, "round trip {round_trip:?}: {description}");
            in_flight
                .extend(cluster.take_held(|_| true).into_iter().map(|sent| (now + *round_trip / 2, sent)));
            while let Some((_, sent)) = in_flight.pop_front_if(|(arrival_time, _)| *arrival_time <= now) {
                cluster.deliver(sent);
            }
            cluster.run_for(*round_trip / 100);
        }
    }
}

#[test]
fn seals_and_refills_finish_when_the_round_trip_exceeds_every_first_timeout() {
    for (round_trip_ms, late_member_margin) in [(20, 2), (60, 2), (200, 5), (200, 2), (200, 0)] {
        let mut config = ClusterConfig::new(10, 3);
        config.writer.late_member_margin = late_member_margin;
        let mut cluster = Cluster::new(config);
        cluster.hold_messages(|_| true);
        let round_trip = Duration::from_millis(round_trip_ms);
        let mut distant = DistantCluster { cluster, round_trip, in_flight: VecDeque::new() };

        let writer = distant.cluster.begin_attach(0);
        distant.wait_until("the writer attaches", |cluster| cluster.is_attached(writer));
        let token = distant.cluster.begin_write(writer, 0, 1);
        distant.wait_until("a write commits", |cluster| cluster.is_committed(writer, token));

        let joiners = [0, 5, 12].map(|slot| distant.cluster.restart_member(0, slot));
        for _ in 0..5 {
            let token = distant.cluster.begin_write(writer, 0, 2);
            distant.wait_until("a write commits during the joins", |cluster| {
                cluster.is_committed(writer, token)
            });
        }
        distant.wait_until("the joiners vote", |cluster| {
            joiners.iter().all(|&joiner| cluster.get_status(joiner).role == Role::Voter)
        });

        distant.cluster.kill(writer);
        let successor = distant.cluster.begin_attach(0);
        distant.wait_until("a successor attaches", |cluster| cluster.is_attached(successor));
        let token = distant.cluster.begin_read(successor, 0);
        distant.wait_until("a read ends", |cluster| cluster.get_read_value(successor, token).is_some());
        assert_eq!(distant.cluster.get_read_value(successor, token), Some(ReadValue::Written(2)));
    }
}

#[test]
fn a_long_round_trip_has_more_open_entries_but_about_one_per_millisecond_at_most() {
    for (round_trip_ms, max_send_count, max_latency_percent) in
        [(2, 25, 165), (5, 55, 130), (10, 90, 120), (50, 100, 120)]
    {
        let (mut distant, writer) =
            DistantCluster::start_with_distant_writer(Duration::from_millis(round_trip_ms));
        let report = distant.measure_load(writer, false);
        assert!(
            report.send_count <= max_send_count && report.max_latency_percent <= max_latency_percent,
            "round trip {round_trip_ms} ms: {report:?}"
        );
    }
}

#[test]
fn a_queue_makes_entries_larger_and_not_more() {
    for round_trip in [2, 5].map(Duration::from_millis) {
        let (mut distant, writer) = DistantCluster::start_with_distant_writer(round_trip);
        distant.measure_load(writer, false);
        distant.round_trip += Duration::from_millis(7);
        let report = distant.measure_load(writer, false);
        assert!(report.send_count <= 30, "round trip {round_trip:?}: {report:?}");
    }
}

#[test]
fn reads_share_the_packets_of_entries_and_wait_no_longer_than_writes() {
    for round_trip in [2, 10].map(Duration::from_millis) {
        let [expected, report] = [false, true].map(|is_reading| {
            let (mut distant, writer) = DistantCluster::start_with_distant_writer(round_trip);
            distant.measure_load(writer, is_reading)
        });
        assert!(
            report.send_count <= expected.send_count
                && report.max_latency_percent <= expected.max_latency_percent,
            "round trip {round_trip:?}: {report:?}, expected {expected:?}"
        );
    }
}

/// Every catch-up reply reports a later `commit` than the member knew when it asked.
#[test]
fn a_distant_member_without_a_path_to_the_writer_does_not_block_erasure_under_load() {
    let (mut distant, writer) = DistantCluster::start_with_distant_slots(&[3], Duration::from_millis(60));
    let member = distant.cluster.get_members(0)[3];
    distant.cluster.drop_messages(move |sent| sent.involves_any(&[member]) && sent.involves_any(&[writer]));
    for _ in 0..3 {
        let token = distant.cluster.begin_wait_stable(writer);
        for value in 0..600 {
            distant.cluster.begin_write(writer, value % 8, value.into());
            distant.run_for(Duration::from_millis(5));
        }
        assert!(
            distant.cluster.is_stable(writer, token),
            "{:?}",
            distant.cluster.get_member(member).progress()
        );
    }
}
