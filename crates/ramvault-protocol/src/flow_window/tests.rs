//! Runs windows on a model path: one link with a FIFO queue, a round trip, and jitter.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::*;

/// In sectors, as for the signer's load.
const LIMITS: FlowLimits = FlowLimits {
    min_size: 8,
    initial_size: 32,
    max_size: 16_384,
    max_queue_delay: Duration::from_millis(250),
};
const MAX_REQUEST_SIZE: usize = 128;
/// Sectors per ms.
const MBIT_10: f64 = 0.3;
const MBIT_100: f64 = 3.0;
const GBIT_5: f64 = 150.0;

#[derive(Clone, Copy, Debug)]
struct Path {
    sectors_per_ms: f64,
    round_trip_ms: f64,
    /// The mean of each source's exponential jitter. A request waits for the slowest of `source_count`.
    jitter_ms: f64,
    source_count: u32,
    /// Whether a delayed reply also delays the later ones of its flow.
    is_ordered: bool,
    /// The fraction of the requests that take 200 ms longer.
    stall_ratio: f64,
}

fn create_path(sectors_per_ms: f64, round_trip_ms: f64, jitter_ms: f64) -> Path {
    Path { sectors_per_ms, round_trip_ms, jitter_ms, source_count: 10, is_ordered: false, stall_ratio: 0.0 }
}

struct Flow {
    window: FlowWindow,
    open_size: usize,
    last_reply_time: Timestamp,
}

#[derive(Default)]
struct Model {
    now: Timestamp,
    link_free_time: Timestamp,
    random_state: u64,
    flows: Vec<Flow>,
    /// The arrival time, the flow's index, the send time and the size.
    replies: BinaryHeap<Reverse<(Timestamp, usize, Timestamp, usize)>>,
}

#[derive(Debug)]
struct Report {
    /// The used fraction of the link.
    utilization: f64,
    /// The mean time that a request waited for the link.
    queue_ms: f64,
    /// The slowest flow's rate, as a fraction of the mean.
    min_share: f64,
}

fn convert_ms(milliseconds: f64) -> Duration {
    Duration::from_secs_f64(milliseconds / 1e3)
}

impl Model {
    fn new(flow_count: usize, seed: u64) -> Self {
        let mut model = Self { random_state: seed, ..Self::default() };
        (0..flow_count).for_each(|_| model.add_flow());
        model
    }

    fn add_flow(&mut self) {
        self.flows.push(Flow { window: FlowWindow::new(LIMITS), open_size: 0, last_reply_time: self.now });
    }

    /// Uniform in (0, 1].
    fn generate_uniform(&mut self) -> f64 {
        self.random_state = self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.random_state >> 40) + 1) as f64 / f64::from(1 << 24)
    }

    /// Fills the window of flow `index`, and returns each request's time in the queue.
    fn send_requests(&mut self, index: usize, path: Path) -> Vec<Duration> {
        let window_size = self.flows[index].window.get_size();
        let size = (window_size / 4).clamp(LIMITS.min_size, MAX_REQUEST_SIZE);
        let mut queue_delays = Vec::new();
        while self.flows[index].open_size + size <= window_size {
            queue_delays.push(self.link_free_time.saturating_sub(self.now));
            self.link_free_time =
                self.link_free_time.max(self.now) + convert_ms(size as f64 / path.sectors_per_ms);
            let uniform = (0..path.source_count).map(|_| self.generate_uniform()).fold(1.0, f64::min);
            let stall_ms = if self.generate_uniform() <= path.stall_ratio { 200.0 } else { 0.0 };
            let time = self.link_free_time
                + convert_ms(path.round_trip_ms - path.jitter_ms * uniform.ln() + stall_ms);
            let flow = &mut self.flows[index];
            flow.last_reply_time = if path.is_ordered { flow.last_reply_time.max(time) } else { time };
            flow.open_size += size;
            self.replies.push(Reverse((flow.last_reply_time, index, self.now, size)));
        }
        queue_delays
    }

    fn run_path(&mut self, path: Path, seconds: f64) -> Report {
        let end_time = self.now + Duration::from_secs_f64(seconds);
        let mut amounts = vec![0; self.flows.len()];
        let mut queue_delays =
            Vec::from_iter((0..self.flows.len()).flat_map(|index| self.send_requests(index, path)));
        while self.now < end_time {
            let Reverse((time, index, send_time, size)) = self.replies.pop().unwrap();
            self.now = time;
            self.flows[index].open_size -= size;
            self.flows[index].window.record_delivery(time, time - send_time, size);
            amounts[index] += size;
            queue_delays.extend(self.send_requests(index, path));
        }
        let amount = amounts.iter().sum::<usize>() as f64;
        Report {
            utilization: amount / (path.sectors_per_ms * seconds * 1e3),
            queue_ms: queue_delays.iter().sum::<Duration>().as_secs_f64() * 1e3 / queue_delays.len() as f64,
            min_share: (*amounts.iter().min().unwrap() * amounts.len()) as f64 / amount,
        }
    }
}

#[test]
fn one_flow_fills_any_path_with_a_queue_below_the_round_trip() {
    for sectors_per_ms in [MBIT_10, MBIT_100, GBIT_5] {
        for round_trip_ms in [0.2, 2.0, 10.0, 50.0] {
            let report = Model::new(1, 0).run_path(create_path(sectors_per_ms, round_trip_ms, 0.0), 30.0);
            let max_queue_ms = f64::max(round_trip_ms, 1.0) + LIMITS.min_size as f64 / sectors_per_ms;
            assert!(
                report.utilization > 0.75 && report.queue_ms < max_queue_ms,
                "{round_trip_ms} ms: {report:?}"
            );
        }
    }
}

#[test]
fn jitter_does_not_starve_the_window() {
    for (jitter_ms, source_count, is_ordered) in
        [(1.0, 10, true), (4.0, 10, true), (4.0, 1, false), (10.0, 10, false)]
    {
        let path = Path { source_count, is_ordered, ..create_path(GBIT_5, 2.0, jitter_ms) };
        for seed in 0..4 {
            let report = Model::new(1, seed).run_path(path, 30.0);
            assert!(report.utilization > 0.6 && report.queue_ms < 4.0 * jitter_ms, "{path:?}: {report:?}");
        }
    }
}

/// Each later flow first measures the queue of the others as its base.
#[test]
fn flows_that_start_at_different_times_share_the_link_and_do_not_raise_the_queue() {
    for (sectors_per_ms, jitter_ms, max_queue_ms) in
        [(GBIT_5, 0.0, 10.0), (GBIT_5, 1.0, 12.0), (MBIT_100, 0.1, 30.0)]
    {
        let (mut model, path) = (Model::new(0, 0), create_path(sectors_per_ms, 10.0, jitter_ms));
        for _ in 0..8 {
            model.add_flow();
            model.run_path(path, 1.0);
        }
        model.run_path(path, 20.0);
        let report = model.run_path(path, 20.0);
        assert!(
            report.utilization > 0.9 && report.min_share > 0.4 && report.queue_ms < max_queue_ms,
            "{path:?}: {report:?}"
        );
    }
}

#[test]
fn a_thousand_flows_keep_a_bounded_queue() {
    let (mut model, path) = (Model::new(1_000, 0), create_path(GBIT_5, 2.0, 0.5));
    model.run_path(path, 30.0);
    let report = model.run_path(path, 10.0);
    // Their smallest windows alone take this long.
    let min_queue_ms = 1_000.0 * LIMITS.min_size as f64 / GBIT_5;
    assert!(report.min_share > 0.2 && report.queue_ms < 4.0 * min_queue_ms, "{report:?}");
}

#[test]
fn the_window_follows_a_change_of_the_path() {
    let paths = [(GBIT_5, 20.0, 0.0, 20.0), (GBIT_5, 2.0, 4.0, 8.0), (MBIT_100, 2.0, 0.0, 3.0)];
    for (sectors_per_ms, round_trip_ms, jitter_ms, max_queue_ms) in paths {
        let near_path = (create_path(GBIT_5, 2.0, 0.0), 2.0);
        let mut model = Model::new(1, 0);
        for (path, max_queue_ms) in
            [near_path, (create_path(sectors_per_ms, round_trip_ms, jitter_ms), max_queue_ms), near_path]
        {
            model.run_path(path, 5.0);
            let report = model.run_path(path, 5.0);
            assert!(report.utilization > 0.75 && report.queue_ms < max_queue_ms, "{path:?}: {report:?}");
        }
    }
}

/// The stalled requests occupy the window, which is not larger for them, so the link is not filled.
#[test]
fn a_source_that_stalls_a_third_of_the_requests_does_not_collapse_the_window() {
    let report = Model::new(1, 0).run_path(Path { stall_ratio: 0.3, ..create_path(GBIT_5, 2.0, 0.3) }, 30.0);
    assert!(report.utilization > 0.15, "{report:?}");
}

/// The sectors per second of 20 seeds, ascending.
fn measure_rates(path: Path, seconds: f64) -> Vec<u32> {
    let mut rates = Vec::from_iter((0..20).map(|seed| {
        (Model::new(1, seed).run_path(path, seconds).utilization * path.sectors_per_ms * 1e3) as u32
    }));
    rates.sort_unstable();
    rates
}

/// The smallest window delivers 360 and 65 sectors per second on these paths.
#[test]
fn retransmissions_that_delay_most_requests_do_not_hold_the_window_at_its_minimum() {
    let fast_retransmissions = Path { source_count: 1, is_ordered: true, ..create_path(GBIT_5, 2.0, 20.0) };
    let retransmission_timeouts = Path { stall_ratio: 0.6, ..create_path(GBIT_5, 2.0, 0.3) };
    for (path, seconds) in [(fast_retransmissions, 10.0), (retransmission_timeouts, 30.0)] {
        let rates = measure_rates(path, seconds);
        assert!(rates[0] > 10_000, "{path:?}: {rates:?}");
    }
}

/// Nearly every reply then takes 200 ms, which looks like a standing queue.
#[test]
#[should_panic(expected = "the window stays near its minimum")]
fn stalls_that_also_delay_later_replies_do_not_hold_the_window_at_its_minimum() {
    let rates =
        measure_rates(Path { stall_ratio: 0.6, is_ordered: true, ..create_path(GBIT_5, 2.0, 0.3) }, 30.0);
    assert!(rates[0] > 10_000, "the window stays near its minimum: {rates:?}");
}

/// The smallest window delivers 18 sectors per second on this path.
#[test]
fn jitter_above_the_max_queue_delay_does_not_hold_the_window_at_its_minimum() {
    let rates = measure_rates(create_path(GBIT_5, 2.0, 150.0), 120.0);
    assert!(rates[0] > 10_000, "{rates:?}");
}

#[test]
fn the_queue_becomes_short_again_when_the_retransmissions_end() {
    for (sectors_per_ms, max_queue_ms) in [(MBIT_10, 27.0), (MBIT_100, 3.0), (GBIT_5, 2.0)] {
        for seed in 0..10 {
            let (mut model, path) = (Model::new(1, seed), create_path(sectors_per_ms, 2.0, 0.0));
            model.run_path(Path { stall_ratio: 0.6, jitter_ms: 0.3, ..path }, 20.0);
            model.run_path(path, 10.0);
            let report = model.run_path(path, 10.0);
            assert!(report.queue_ms < max_queue_ms, "{path:?}, seed {seed}: {report:?}");
        }
    }
}

#[test]
fn earlier_retransmissions_do_not_raise_the_queue_on_a_path_with_moderate_jitter() {
    let path = create_path(GBIT_5 / 5.0, 4.0, 1.0);
    let [queue_ms, expected_queue_ms] = [0.6, 0.0].map(|stall_ratio| {
        let reports = (0..10).map(|seed| {
            let mut model = Model::new(1, seed);
            model.run_path(Path { stall_ratio, ..path }, 10.0);
            model.run_path(path, 5.0);
            model.run_path(path, 10.0)
        });
        reports.map(|report| report.queue_ms).sum::<f64>() / 10.0
    });
    assert!(queue_ms < 1.1 * expected_queue_ms, "{queue_ms} ms against {expected_queue_ms} ms");
}

/// Delivers `open_size` every 10 ms, in requests of the smallest size, and returns the time after the last.
fn deliver_rounds(
    window: &mut FlowWindow,
    round_count: u32,
    open_size: impl Fn(&FlowWindow) -> usize,
) -> Timestamp {
    let latency = Duration::from_millis(10);
    for round in 1..=round_count {
        (0..open_size(window) / LIMITS.min_size)
            .for_each(|_| window.record_delivery(latency * round, latency, LIMITS.min_size));
    }
    latency * round_count
}

#[test]
fn the_window_doubles_per_round_trip_but_only_while_it_is_filled() {
    let mut window = FlowWindow::new(LIMITS);
    deliver_rounds(&mut window, 5, FlowWindow::get_size);
    assert_eq!(window.get_size(), LIMITS.initial_size << 5);

    let mut window = FlowWindow::new(LIMITS);
    deliver_rounds(&mut window, 1_000, |_| LIMITS.initial_size);
    assert!(window.get_size() <= 8 * LIMITS.initial_size, "{}", window.get_size());
}

#[test]
fn timeouts_halve_the_window_only_while_nothing_arrives() {
    let mut window = FlowWindow::new(LIMITS);
    let now = deliver_rounds(&mut window, 2, FlowWindow::get_size);
    let sizes = [20, 40, 41, 80, 120, 160, 200].map(|delay_ms| {
        window.record_timeout(now + Duration::from_millis(delay_ms));
        window.get_size()
    });
    assert_eq!(sizes, [128, 64, 64, 32, 16, 8, 8]);
}

#[test]
fn a_slow_first_round_does_not_cause_a_long_queue() {
    let mut model = Model::new(1, 0);
    model.run_path(create_path(GBIT_5, 60.0, 0.0), 0.01);
    let report = model.run_path(create_path(GBIT_5, 2.0, 0.0), 0.5);
    assert!(report.queue_ms < 2.0, "{report:?}");
}

/// Every round then exceeds the target, and only a new estimate of the jitter lets the base rise.
#[test]
fn the_window_recovers_when_a_smooth_path_gets_jitter() {
    for seed in 0..20 {
        let (mut model, path) = (Model::new(1, seed), create_path(GBIT_5, 2.0, 4.0));
        model.run_path(create_path(GBIT_5, 2.0, 0.0), 1.0 + seed as f64 / 100.0);
        model.run_path(path, 4.0);
        let report = model.run_path(path, 4.0);
        assert!(report.utilization > 0.6, "seed {seed}: {report:?}");
    }
}
