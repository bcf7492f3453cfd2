use super::*;

const CACHE: usize = 64;

fn create_candidate(array: usize, margin: isize) -> WaitingJoiner {
    WaitingJoiner {
        id: SlotId { array, slot: 0 },
        margin,
        is_home: array != CACHE,
        lane: 0,
        idle_time: Duration::ZERO,
        demand: 192,
    }
}

/// Takes `(array, slot, margin, is_stalled)` for each joiner.
fn select(joiners: &[(usize, u8, isize, bool)]) -> Vec<(usize, u8)> {
    let candidates = joiners.iter().map(|&(array, slot, margin, is_stalled)| WaitingJoiner {
        id: SlotId { array, slot },
        idle_time: if is_stalled { STALL_TIMEOUT } else { Duration::ZERO },
        ..create_candidate(array, margin)
    });
    divide_window(candidates.collect(), 24, 2).into_keys().map(|id| (id.array, id.slot)).collect()
}

/// Returns the limits in a shared enclave, in the order of the arrays.
fn list_limits(candidates: impl IntoIterator<Item = WaitingJoiner>, window_size: u32) -> Vec<u32> {
    let array_count = RepairPolicy::SHARED.parallel_array_count;
    divide_window(Vec::from_iter(candidates), window_size, array_count).into_values().collect()
}

#[test]
fn the_least_redundancy_goes_first_and_the_cache_array_wins_a_tie() {
    let joiners = [(0, 0, 2, false), (1, 0, 1, false), (9, 0, 0, false), (CACHE, 0, 1, false)];
    assert_eq!(select(&joiners), [(9, 0), (CACHE, 0)]);
    assert_eq!(select(&[(0, 0, 0, false), (1, 0, 0, false), (CACHE, 0, 2, false)]), [(0, 0), (1, 0)]);
}

#[test]
fn the_most_urgent_array_gets_half_of_the_window_and_a_lone_one_all() {
    let create_homes = || (1..8).map(|array| create_candidate(array, 1));
    assert_eq!(list_limits(create_homes(), 80), [20; 4]);
    assert_eq!(list_limits(create_homes().chain([create_candidate(0, 0)]), 80), [40; 2]);
    assert_eq!(list_limits(create_homes().take(1), 80), [80]);
}

#[test]
fn equally_urgent_arrays_of_both_lanes_refill_together() {
    let candidates =
        (0..8).map(|array| WaitingJoiner { lane: u8::from(array >= 5), ..create_candidate(array, 1) });
    let limits = divide_window(candidates.collect(), 80, RepairPolicy::SHARED.parallel_array_count);
    assert_eq!(Vec::from_iter(limits.keys().map(|id| id.array)), [0, 1, 5, 6]);
}

#[test]
fn further_arrays_get_what_the_first_ones_cannot_use() {
    let candidates = (0..64).map(|array| WaitingJoiner { demand: 16, ..create_candidate(array, 1) });
    assert_eq!(list_limits(candidates, 100), [25, 25, 25, 25, 25, 20, 4]);
}

#[test]
fn a_host_gets_its_part_of_the_largest_window_and_never_nothing() {
    let mut window = RepairWindow::new(RepairPolicy::SHARED);
    record_samples(&mut window, Timestamp::ZERO, Duration::from_millis(20));
    for (own_array_count, expected) in [(0, [512, 24]), (65, [512, 24]), (20, [158, 8]), (1, [8, 1])] {
        let fraction = RepairShare { own_array_count, array_count: 65 }.get_fraction();
        assert_eq!([true, false].map(|has_samples| window.get_size(fraction, has_samples)), expected);
    }
}

/// Returns the seconds in which 64 homes of 46,875 sectors refill over a link of `megabytes_per_second`, and the mean
/// time that a range was queued. Each range takes two round trips, and the host decides every `MIN_STATUS_INTERVAL`.
fn simulate_refill(round_trip: Duration, megabytes_per_second: f64) -> (f64, Duration) {
    const RANGE_COUNT: u32 = 367;
    let range_bytes =
        MAX_FETCH_SECTORS * ramvault_protocol::CellLayout::get_cell_bytes(ramvault::Geometry::STANDARD);
    let transfer_time = Duration::from_secs_f64(range_bytes as f64 / megabytes_per_second / 1e6);
    let (mut window, mut now, mut link_time) =
        (RepairWindow::new(RepairPolicy::SHARED), Duration::ZERO, Duration::ZERO);
    let (mut requested_counts, mut received_counts) = ([0; 64], [0; 64]);
    let (mut replies, mut queue_time) = (std::collections::VecDeque::new(), Duration::ZERO);
    while received_counts != [RANGE_COUNT; 64] {
        let candidates = (0..64).filter(|&array| received_counts[array] < RANGE_COUNT).map(|array| {
            WaitingJoiner { demand: RANGE_COUNT - received_counts[array], ..create_candidate(array, 0) }
        });
        let limits = divide_window(
            candidates.collect(),
            window.get_size(1.0, true),
            RepairPolicy::SHARED.parallel_array_count,
        );
        let decision_time = now + MIN_STATUS_INTERVAL;
        loop {
            for (SlotId { array, .. }, limit) in &limits {
                while requested_counts[*array] < RANGE_COUNT.min(received_counts[*array] + limit) {
                    requested_counts[*array] += 1;
                    queue_time += link_time.saturating_sub(now);
                    link_time = link_time.max(now) + transfer_time;
                    replies.push_back((link_time + 2 * round_trip, now, *array));
                }
            }
            if replies.front().is_none_or(|&(time, ..)| time > decision_time) {
                break;
            }
            let (time, request_time, array) = replies.pop_front().unwrap();
            window.record_delivery(decision_time, time, time - request_time, 1);
            (now, received_counts[array]) = (time, received_counts[array] + 1);
        }
        now = decision_time;
    }
    (now.as_secs_f64(), queue_time / (64 * RANGE_COUNT))
}

/// The tables of `simulate_refill`.
const TABLE_MEGABYTES: f64 = 64.0 * 46_875.0 * 432.0 / 1e6;

#[test]
fn the_budget_of_a_shared_enclave_permits_100_mb_per_second_at_a_round_trip_of_20_ms() {
    let megabytes_per_second = TABLE_MEGABYTES / simulate_refill(Duration::from_millis(20), 500.0).0;
    assert!(megabytes_per_second >= 300.0, "the budget limits the refill to {megabytes_per_second:.0} MB/s");
}

#[test]
fn the_budget_fills_a_link_with_a_short_queue() {
    for (round_trip_ms, link_rate) in [(2, 500.0), (10, 500.0), (2, 12.5), (40, 12.5), (10, 100.0)] {
        let round_trip = Duration::from_millis(round_trip_ms);
        let (seconds, queue_time) = simulate_refill(round_trip, link_rate);
        let context = format!("{round_trip:?}, {link_rate} MB/s: {seconds:.1} s, queue_time {queue_time:?}");
        assert!(TABLE_MEGABYTES / seconds >= 0.7 * link_rate, "{context}");
        // Twice the smallest window has 0.9 MB.
        assert!(queue_time <= (2 * round_trip).max(Duration::from_secs_f64(0.9 / link_rate)), "{context}");
    }
}

/// A joiner gets a tenth of a shared link of 10 Mbit/s, because its decoders gather the other nine shards.
#[test]
fn a_slow_link_halves_the_queue_of_the_smallest_flow_window() {
    let (seconds, queue_time) = simulate_refill(Duration::from_millis(2), 0.125);
    // A range takes 0.44 s, so the last of 8 would wait for 3.1 s.
    assert!(queue_time <= Duration::from_millis(1550), "queue_time {queue_time:?}");
    assert!(TABLE_MEGABYTES / seconds >= 0.9 * 0.125, "{seconds:.0} s");
}

#[test]
fn a_long_round_trip_is_no_slow_link() {
    let megabytes_per_second = TABLE_MEGABYTES / simulate_refill(Duration::from_millis(400), 500.0).0;
    assert!(megabytes_per_second >= 15.0, "the budget limits the refill to {megabytes_per_second:.1} MB/s");
}

/// Open bug: journal/bugs/refill-retries-filled-slow-links.md. A full link delays every first range.
#[test]
#[should_panic(expected = "stalled joiners exceed the window")]
fn stalled_joiners_stay_within_the_window_of_a_slow_link() {
    let create_stalled = |array| WaitingJoiner { idle_time: 4 * STALL_TIMEOUT, ..create_candidate(array, 1) };
    let range_count: u32 = list_limits((0..8).map(create_stalled), MIN_ARRAY_RANGE_COUNT).iter().sum();
    assert!(
        range_count <= 2 * MIN_ARRAY_RANGE_COUNT,
        "stalled joiners exceed the window: {range_count} ranges"
    );
}

/// Gives `window` one sample per millisecond for 2 s from `start_time`, and returns the time of the last.
fn record_samples(window: &mut RepairWindow, start_time: Timestamp, latency: Duration) -> Timestamp {
    let times = (1..=2000).map(|time_ms| start_time + latency + Duration::from_millis(time_ms));
    times.inspect(|&time| window.record_delivery(time, time, latency, 16)).last().unwrap()
}

#[test]
fn a_path_without_delay_gets_a_small_window_although_busy_cpus_keep_the_latency_high() {
    let sizes = [1, 20].map(|min_latency_ms| {
        let mut window = RepairWindow::new(RepairPolicy::SHARED);
        let now = record_samples(&mut window, Timestamp::ZERO, Duration::from_millis(20));
        window.record_delivery(now, now, Duration::from_millis(min_latency_ms), 1);
        window.get_size(1.0, true)
    });
    assert_eq!(sizes, [24, 512]);
}

#[test]
fn one_sample_that_is_too_fast_limits_the_window_only_briefly() {
    let (mut window, latency) = (RepairWindow::new(RepairPolicy::SHARED), Duration::from_millis(20));
    let now = record_samples(&mut window, Timestamp::ZERO, latency);
    window.record_delivery(now, now, Duration::from_micros(400), 1);
    record_samples(&mut window, now, latency);
    assert_eq!(window.get_size(1.0, true), 512);
}

#[test]
fn the_window_returns_to_its_smallest_size_without_samples() {
    let mut window = RepairWindow::new(RepairPolicy::SHARED);
    let now = record_samples(&mut window, Timestamp::ZERO, Duration::from_millis(20));
    let sizes = (0..8).map(|index| {
        window.shrink_without_samples(now + index * Duration::from_millis(100));
        window.get_size(1.0, true)
    });
    assert_eq!(Vec::from_iter(sizes), [512, 256, 128, 64, 32, 16, 8, 8]);
}

#[test]
fn one_joiner_requests_the_ranges_of_its_array() {
    let joiners = [(0, 4, 0, false), (0, 5, 0, false), (1, 4, 0, false), (2, 4, 0, false)];
    assert_eq!(select(&joiners), [(0, 4), (1, 4)]);
}

#[test]
fn the_stall_timeout_doubles_with_each_stalled_joiner() {
    let count_selected = |idle_seconds| {
        let idle_time = Duration::from_secs(idle_seconds);
        let candidates = (0..32).map(|array| WaitingJoiner { idle_time, ..create_candidate(array, 1) });
        divide_window(candidates.collect(), 24, 2).len()
    };
    assert_eq!([0, 1, 2, 4, 8, 16].map(count_selected), [2, 3, 4, 5, 6, 32]);
}

#[test]
fn a_stalled_joiner_makes_no_other_wait() {
    let joiners = [(0, 4, -1, true), (1, 4, 0, true), (1, 5, 0, false), (2, 4, 0, false), (3, 4, 0, false)];
    assert_eq!(select(&joiners), [(0, 4), (1, 4), (1, 5), (2, 4)]);
}

#[test]
fn a_stalled_joiner_gets_few_ranges_of_a_large_window() {
    let stalled = WaitingJoiner { idle_time: STALL_TIMEOUT, ..create_candidate(0, -1) };
    assert_eq!(list_limits([stalled, create_candidate(1, 0)], 100), [MIN_ARRAY_RANGE_COUNT, 100]);
}
