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
