//! The longest call while members fail under load. In simulated time, only the protocol's own waits count.

use std::collections::VecDeque;
use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::{ArrayEvent, PrefillKind, Role, Slot, SlotSet, Timestamp};
use ramvault_simulator::{Cluster, ClusterConfig, FIRST_RELEASE, NodeId, RuleId};

const MAX_LATENCY: Duration = Duration::from_millis(50);
/// No call may wait for the retry timer of a member.
const MAX_LATENCY_WITHOUT_RETRY: Duration = Duration::from_millis(12);
const SECTOR_COUNT: u32 = 64;
/// The time between calls, and the writer's `tail_limit`. A gap of half a second fits the tail, exceeds it
/// with few entries, as with large batches, or has more entries than any default tail.
const LOADS: [(Duration, usize); 3] =
    [(Duration::from_millis(10), 512), (Duration::from_millis(5), 16), (Duration::from_micros(800), 512)];

struct LoadedArray {
    cluster: Cluster,
    writer: NodeId,
    call_interval: Duration,
    call_count: u32,
    open_writes: VecDeque<(u64, Timestamp)>,
    open_reads: Vec<(u64, Timestamp)>,
    max_latency: Duration,
}

impl LoadedArray {
    fn start(
        geometry: Geometry,
        (call_interval, tail_limit): (Duration, usize),
        seed: u64,
        message_bytes: usize,
    ) -> Self {
        let geometry =
            Geometry::new(geometry.data_count(), geometry.slot_count() - geometry.data_count(), 32).unwrap();
        let mut config =
            ClusterConfig { geometry, sector_counts: vec![SECTOR_COUNT], seed, ..ClusterConfig::new(10, 3) };
        config.member.limits.message_bytes = message_bytes;
        config.writer.tail_limit = tail_limit;
        let mut cluster = Cluster::new(config);
        let writer = cluster.attach(0);
        let (open_writes, open_reads) = Default::default();
        Self {
            cluster,
            writer,
            call_interval,
            call_count: 0,
            open_writes,
            open_reads,
            max_latency: Duration::ZERO,
        }
    }

    /// Submits one write and one read, and runs for `call_interval`.
    fn run_interval(&mut self) {
        let (start, sector) = (self.cluster.get_time(), self.call_count % SECTOR_COUNT);
        self.call_count += 1;
        self.open_writes
            .push_back((self.cluster.begin_write(self.writer, sector, self.call_count.into()), start));
        self.open_reads.push((self.cluster.begin_read(self.writer, SECTOR_COUNT - 1 - sector), start));
        while self.cluster.run_step(start + self.call_interval) {
            self.measure_open_calls();
            while let Some((_, event)) = self.cluster.poll_event() {
                match event {
                    ArrayEvent::Committed { token } => self.open_writes.retain(|&(open, _)| open > token),
                    ArrayEvent::Read { token, result } => {
                        assert!(result.is_ok(), "{result:?}");
                        self.open_reads.retain(|&(open, _)| open != token);
                    }
                    _ => {}
                }
            }
        }
    }

    fn measure_open_calls(&mut self) {
        for (_, start) in self.open_writes.front().into_iter().chain(self.open_reads.first()) {
            self.max_latency = self.max_latency.max(self.cluster.get_time() - *start);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.cluster.get_time() + duration;
        while self.cluster.get_time() < end {
            self.run_interval();
        }
    }

    fn run_until(&mut self, condition: impl Fn(&Cluster) -> bool) {
        let deadline = self.cluster.get_time() + Duration::from_secs(6);
        while !condition(&self.cluster) {
            assert!(self.cluster.get_time() < deadline, "no full redundancy after 6 s");
            self.run_interval();
        }
    }

    fn run_until_all_vote(&mut self) {
        self.run_until(|cluster| {
            cluster.get_members(0).iter().all(|&node| cluster.get_status(node).role == Role::Voter)
        });
    }

    fn pause(&mut self, slots: [usize; 3]) -> (Vec<NodeId>, RuleId) {
        let nodes = Vec::from(slots.map(|slot| self.cluster.get_members(0)[slot]));
        nodes.iter().for_each(|&node| self.cluster.set_clock_frozen(node, true));
        let receivers = nodes.clone();
        (nodes, self.cluster.hold_messages(move |envelope| receivers.contains(&envelope.to)))
    }

    fn resume(&mut self, (nodes, rule): (Vec<NodeId>, RuleId)) {
        nodes.iter().for_each(|&node| self.cluster.set_clock_frozen(node, false));
        self.cluster.release(rule);
    }

    fn kill(&mut self, slot: usize) {
        self.cluster.kill(self.cluster.get_members(0)[slot]);
        self.cluster.report_connection(self.writer, Slot(slot as u8), false);
    }

    /// Repeats the request as a host does. Returns the number of seals.
    fn hand_over(&mut self, slot: usize) -> u64 {
        let (incumbent, segment) = (self.cluster.get_members(0)[slot], self.cluster.get_record(0).segment);
        let successor = self.cluster.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Successor);
        let deadline = self.cluster.get_time() + Duration::from_secs(30);
        while self.cluster.is_alive(incumbent) {
            assert!(self.cluster.get_time() < deadline, "no handover after 30 s");
            self.cluster.request_handover(incumbent, 2);
            self.run_for(Duration::from_millis(50));
        }
        self.cluster.set_route(0, slot, successor);
        self.cluster.get_record(0).segment.0 - segment.0
    }

    fn start_joiner(&mut self, slot: usize) {
        self.cluster.start_member(0, slot);
        self.cluster.report_connection(self.writer, Slot(slot as u8), true);
    }
}

fn check_max_latency(max_latency: Duration, inject_faults: impl Fn(&mut LoadedArray, usize)) {
    let mut latencies = Vec::new();
    for geometry in [Geometry::STANDARD, Geometry::CACHE] {
        for load in LOADS {
            for first_slot in [0, 7, 10] {
                // As with full-size shards, a long gap takes many replies.
                let mut array = LoadedArray::start(geometry, load, first_slot as u64, 1000);
                array.run_for(Duration::from_millis(100));
                inject_faults(&mut array, first_slot);
                array.run_for(MAX_LATENCY * 2);
                latencies.push(array.max_latency);
            }
        }
    }
    println!("{}: {latencies:.1?}", std::thread::current().name().unwrap_or_default());
    assert!(latencies.iter().all(|&latency| latency <= max_latency), "{latencies:?}");
}

fn list_slots(first_slot: usize) -> [usize; 3] {
    [0, 1, 2].map(|offset| (first_slot + offset) % 13)
}

#[test]
fn no_call_waits_while_three_members_are_paused() {
    check_max_latency(MAX_LATENCY_WITHOUT_RETRY, |array, first_slot| {
        let paused = array.pause(list_slots(first_slot));
        array.run_for(Duration::from_secs(1));
        array.resume(paused);
    });
}

#[test]
fn no_call_waits_long_when_three_members_resume_while_three_others_are_killed() {
    check_max_latency(MAX_LATENCY, |array, first_slot| {
        // The second pause begins as soon as the first joiners vote. A join's seal also ends a catch-up's wait.
        for (first_slot, restart_delay) in [(first_slot, MAX_LATENCY * 12), (first_slot + 6, Duration::ZERO)]
        {
            let paused = array.pause(list_slots(first_slot));
            array.run_for(Duration::from_secs(1) + restart_delay);
            array.resume(paused);
            list_slots(first_slot + 3).into_iter().for_each(|slot| array.kill(slot));
            array.run_for(restart_delay);
            list_slots(first_slot + 3).into_iter().for_each(|slot| array.start_joiner(slot));
            array.run_until_all_vote();
        }
    });
}

#[test]
fn no_call_waits_long_during_a_rolling_restart() {
    check_max_latency(MAX_LATENCY_WITHOUT_RETRY, |array, first_slot| {
        for slot in (first_slot..first_slot + 13).map(|slot| slot % 13) {
            let member = array.cluster.get_members(0)[slot];
            // Half of the members are killed, and half ask to leave.
            if slot % 2 == 0 {
                array.cluster.request_leave(member, 2, SlotSet::default());
                array.run_until(|cluster| !cluster.is_alive(member));
            }
            array.kill(slot);
            array.start_joiner(slot);
            array.run_until_all_vote();
        }
    });
}

#[test]
fn no_call_waits_long_when_three_members_are_killed() {
    check_max_latency(MAX_LATENCY_WITHOUT_RETRY, |array, first_slot| {
        list_slots(first_slot).into_iter().for_each(|slot| array.kill(slot));
        array.run_for(Duration::from_millis(50));
        list_slots(first_slot).into_iter().for_each(|slot| array.start_joiner(slot));
        array.run_until_all_vote();
    });
}

#[test]
fn no_call_waits_long_during_a_rolling_upgrade() {
    check_max_latency(MAX_LATENCY_WITHOUT_RETRY, |array, first_slot| {
        (first_slot..first_slot + 13).for_each(|slot| assert_eq!(array.hand_over(slot % 13), 1));
    });
}

/// The phases take 4.5 round trips with the level's catch-up, and the resend one more.
#[test]
fn a_handover_between_distant_hosts_takes_one_seal_and_decodes_no_spare() {
    for geometry in [Geometry::STANDARD, Geometry::CACHE] {
        for round_trip in [30, 100, 200].map(Duration::from_millis) {
            let mut array = LoadedArray::start(geometry, (Duration::from_millis(5), 512), 0, 8000);
            array.cluster.set_round_trip(round_trip);
            array.run_for(Duration::from_secs(2));
            let seal_count = array.hand_over(5);
            array.run_for(round_trip * 4);
            let members = array.cluster.get_members(0).into_iter();
            let spare_count: u64 =
                members.map(|node| array.cluster.get_status(node).counters.late_spares).sum();
            println!("{round_trip:?}: {seal_count} seals, {spare_count} spares, {:?}", array.max_latency);
            assert_eq!((seal_count, spare_count), (1, 0), "{round_trip:?}");
            assert!(array.max_latency <= round_trip * 7, "{:?} at {round_trip:?}", array.max_latency);
        }
    }
}
