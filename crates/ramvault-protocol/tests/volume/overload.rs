//! Open-loop load on arrays behind one link of limited rate, in virtual time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::{
    DelayEstimate, Operation, OperationId, Outcome, SectorWrite, UpdateDecision, VolumeConfig, VolumeError,
    VolumeLayout, VolumeState, VolumeVersion, WriteRouting,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent};

use crate::model::{Connection, ModelArray};

const SECTOR_COUNT: u32 = 4_096;
const LINE_COUNT: u32 = 64;
const CACHE: usize = 4;
const STEP: Duration = Duration::from_micros(250);
const MILLISECOND: Duration = Duration::from_millis(1);
const DEADLINE: Option<Duration> = Some(Duration::from_millis(50));

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    success_count: u32,
    /// The successes that took over half of their own timeout.
    slow_count: u32,
    /// Refused before the volume saw the call.
    refusal_count: u32,
    /// Failed later, without effect.
    failure_count: u32,
    unknown_count: u32,
}

enum Context {
    /// The time at which half of the call's timeout has passed.
    Call(Option<Duration>),
    Update(OperationId),
}

struct Load {
    state: VolumeState<Context>,
    arrays: Vec<(ModelArray, Connection)>,
    now: Duration,
    /// The link's time for one sector.
    service_time: Duration,
    round_trip: Duration,
    link_idle_time: Duration,
    events: VecDeque<(Duration, usize, ArrayEvent)>,
    silent_arrays: Range<usize>,
    /// No `WaitStable` is answered, as beside a paused member.
    is_stable_held: bool,
    is_reading: bool,
    /// Above 1, the calls are updates of this many sectors.
    batch_length: u64,
    /// If set, the calls are updates. Their functions run in turn, also after their deadline, and each takes this long.
    function_duration: Option<Duration>,
    /// When each update's function returns.
    open_functions: VecDeque<(Duration, OperationId)>,
    caller_idle_time: Duration,
    estimate: DelayEstimate,
    call_count: u64,
    tally: Tally,
}

impl Load {
    fn start(capacity_per_second: u32, round_trip: Duration) -> Self {
        Self::start_with_shape(capacity_per_second, round_trip, SECTOR_COUNT, LINE_COUNT)
    }

    fn start_with_shape(
        capacity_per_second: u32,
        round_trip: Duration,
        sector_count: u32,
        line_count: u32,
    ) -> Self {
        let layout = VolumeLayout::new(sector_count.into(), CACHE, line_count, 8, [7; 16]).unwrap();
        let config = VolumeConfig {
            write_routing: WriteRouting::AlwaysDirect,
            read_cache_sectors: 0,
            max_open_confirmations: 1_000,
            ..Default::default()
        };
        let mut load = Self {
            state: VolumeState::new(layout, config, Duration::ZERO),
            arrays: [sector_count; CACHE]
                .into_iter()
                .chain([line_count])
                .map(|count| (ModelArray::new(count), Connection::default()))
                .collect(),
            now: Duration::ZERO,
            service_time: Duration::from_secs(1) / capacity_per_second,
            round_trip,
            link_idle_time: Duration::ZERO,
            events: VecDeque::new(),
            silent_arrays: 0..0,
            is_stable_held: false,
            is_reading: false,
            batch_length: 1,
            function_duration: None,
            open_functions: VecDeque::new(),
            caller_idle_time: Duration::ZERO,
            estimate: DelayEstimate::default(),
            call_count: 0,
            tally: Tally::default(),
        };
        load.run(0, None, round_trip * 10);
        load.run(100, None, Duration::from_secs(1));
        load
    }

    /// Follows the library's driver.
    fn submit_call(&mut self, timeout: Option<Duration>) {
        self.call_count += 1;
        let (open_count, default_timeout) =
            (self.state.get_open_weight(), self.state.get_config().operation_timeout);
        if open_count >= self.state.get_config().max_open_operations
            || self.estimate.check_call(self.now, open_count, timeout.unwrap_or(default_timeout)).is_err()
        {
            return self.tally.refusal_count += 1;
        }
        let sector = self.call_count * 2_654_435_761 % u64::from(SECTOR_COUNT);
        if self.batch_length > 1 {
            let capacity = self.state.get_layout().capacity();
            let sectors = Vec::from_iter(
                (0..self.batch_length).map(|index| (self.call_count * self.batch_length + index) % capacity),
            );
            match self.state.begin_update_many(self.now, &sectors, Context::Update) {
                Ok(id) => self.state.set_deadline(id, timeout.map(|timeout| self.now + timeout)),
                Err(_) => self.tally.refusal_count += 1,
            }
            return;
        }
        if let Some(duration) = self.function_duration {
            let id = self.state.begin_update(self.now, sector, Context::Update).unwrap().id;
            self.state.set_deadline(id, timeout.map(|timeout| self.now + timeout));
            self.caller_idle_time = self.caller_idle_time.max(self.now + self.round_trip * 2) + duration;
            return self.open_functions.push_back((self.caller_idle_time, id));
        }
        let write = SectorWrite {
            sector,
            body: Some(Arc::new(SecretBytes::zeroed(8).into())),
            expected_version: None,
        };
        let operation = if self.is_reading { Operation::Read { sector } } else { Operation::Write(write) };
        self.state.submit_with_deadline(
            self.now,
            operation,
            timeout.map(|timeout| self.now + timeout),
            Context::Call(timeout.map(|timeout| self.now + timeout / 2)),
        );
    }

    fn run_step(&mut self) {
        while let Some((array, command)) = self.state.poll_command() {
            if self.silent_arrays.contains(&array)
                || (self.is_stable_held && matches!(command, ArrayCommand::WaitStable { .. }))
            {
                continue;
            }
            let sector_count = match &command {
                ArrayCommand::Write { writes, .. } => {
                    writes.iter().filter(|(_, value)| value.is_some()).count()
                }
                command => usize::from(matches!(command, ArrayCommand::Read { .. })),
            };
            let mut time = self.now;
            if matches!(command, ArrayCommand::Write { .. } | ArrayCommand::Read { .. }) {
                self.link_idle_time =
                    self.link_idle_time.max(self.now) + self.service_time * sector_count as u32;
                time = self.link_idle_time;
            }
            let (model, connection) = &mut self.arrays[array];
            model.execute(connection, command);
            model.superseded.clear();
            for event in connection.events.drain(..) {
                let index = self.events.partition_point(|(other, ..)| *other <= time + self.round_trip);
                self.events.insert(index, (time + self.round_trip, array, event));
            }
        }
        self.now += STEP;
        while let Some((_, array, event)) = self.events.pop_front_if(|(time, ..)| *time <= self.now) {
            self.state.handle_event(self.now, array, event);
        }
        self.state.handle_timeout(self.now);
        while let Some((_, id)) = self.open_functions.pop_front_if(|(time, _)| *time <= self.now) {
            self.state.finish_update(self.now, id, UpdateDecision::Keep, Context::Call(None));
        }
        while let Some(completion) = self.state.poll_completion() {
            match completion.result {
                Ok(Outcome::UpdateReady(_)) => {}
                Ok(Outcome::UpdateManyReady(values)) => {
                    let Context::Update(id) = completion.context else {
                        panic!("expected an update's context")
                    };
                    let decision = UpdateDecision::Write(Arc::new(SecretBytes::zeroed(8).into()));
                    self.state.finish_update_many(
                        self.now,
                        id,
                        vec![decision; values.len()],
                        Context::Call(None),
                    );
                }
                Ok(_) => {
                    self.tally.success_count += 1;
                    self.tally.slow_count +=
                        u32::from(matches!(completion.context, Context::Call(Some(time)) if time < self.now));
                }
                Err(VolumeError::OutcomeUnknown(_)) => self.tally.unknown_count += 1,
                Err(_) => self.tally.failure_count += 1,
            }
        }
        self.estimate = self.state.update_delay_estimate(self.state.get_open_weight());
    }

    /// Returns the calls that have ended since the last run.
    fn run(&mut self, rate: u32, timeout: Option<Duration>, duration: Duration) -> Tally {
        let (start_time, mut submitted_count) = (self.now, 0);
        while self.now < start_time + duration {
            while submitted_count < ((self.now - start_time) * rate).as_secs() {
                self.submit_call(timeout);
                submitted_count += 1;
            }
            self.run_step();
        }
        std::mem::take(&mut self.tally)
    }

    /// Delays every answer, also those to later requests, until `duration` from now.
    fn stall_link(&mut self, duration: Duration) {
        self.link_idle_time = self.link_idle_time.max(self.now) + duration;
        self.events.iter_mut().for_each(|(time, ..)| *time += duration);
    }
}

impl Tally {
    fn count_errors(self) -> u32 {
        self.refusal_count + self.failure_count + self.unknown_count
    }
}

#[test]
fn an_overload_keeps_its_goodput_and_is_refused_at_once() {
    let cases =
        [(20_000, DEADLINE, 4), (20_000, None, 4), (1_000, None, 40), (1_000, Some(500 * MILLISECOND), 20)];
    for ((capacity, timeout, seconds), factor) in cases.into_iter().flat_map(|case| [(case, 2), (case, 10)]) {
        for is_reading in [false, true] {
            let mut load = Load { is_reading, ..Load::start(capacity, MILLISECOND) };
            let tally = load.run(capacity * factor, timeout, Duration::from_secs(seconds.into()));
            let context = format!(
                "{factor} times {capacity}/s, timeout {timeout:?}, is_reading {is_reading}: {tally:?}"
            );
            assert!(tally.success_count >= capacity * seconds / 100 * 95, "{context}");
            assert!(tally.slow_count * 20 < tally.success_count, "{context}");
            assert!(tally.unknown_count * 1_000 < tally.success_count, "{context}");
            assert!(tally.failure_count * 20 < tally.refusal_count.max(tally.success_count), "{context}");
        }
    }
}

/// The link carries each sector three times: its load, its line and its write-back.
#[test]
fn an_overload_of_cold_batches_keeps_its_goodput() {
    const SECTOR_RATE: u32 = 6_400;
    for (batch_length, factor) in [(8, 2), (64, 10)] {
        for timeout in [None, Some(100 * MILLISECOND)] {
            let load = Load::start_with_shape(3 * SECTOR_RATE, MILLISECOND, 131_072, 2_048);
            let (mut load, capacity) =
                (Load { batch_length: batch_length.into(), ..load }, SECTOR_RATE / batch_length);
            load.run(capacity * factor, timeout, Duration::from_secs(if timeout.is_some() { 1 } else { 10 }));
            let tally = load.run(capacity * factor, timeout, Duration::from_secs(4));
            let context = format!("{factor} times {capacity}/s, timeout {timeout:?}: {tally:?}");
            assert!(tally.success_count * 10 >= capacity * 4 * 9, "{context}");
            assert!((tally.failure_count + tally.unknown_count) * 20 < tally.success_count, "{context}");
        }
    }
}

#[test]
fn a_sustainable_load_is_admitted_again_after_an_overload() {
    let mut load = Load::start(20_000, MILLISECOND);
    load.run(200_000, DEADLINE, 500 * MILLISECOND);
    load.run(10_000, DEADLINE, 100 * MILLISECOND);
    assert_eq!(load.run(10_000, DEADLINE, 500 * MILLISECOND).count_errors(), 0);
}

#[test]
fn an_overload_recovers_from_a_backlog_in_which_every_call_misses_its_deadline() {
    let function_duration = Some(Duration::from_secs(1) / 10_000);
    let mut load = Load { function_duration, ..Load::start(1_000_000, MILLISECOND) };
    load.caller_idle_time = load.now + 300 * MILLISECOND;
    load.run(30_000, DEADLINE, Duration::from_secs(1));
    let tally = load.run(30_000, DEADLINE, Duration::from_secs(1));
    assert!(tally.success_count >= 9_000, "{tally:?}");
}

/// Open: `journal/bugs/calls-expired-in-the-mailbox.md`. The stalls stand for the scheduling delays of busy CPUs.
#[test]
#[should_panic(expected = "deadlines cost over a tenth of the goodput")]
fn an_overload_with_deadlines_keeps_its_goodput_between_short_stalls() {
    let [expected_count, count] = [None, DEADLINE].map(|timeout| {
        let mut load = Load::start(20_000, MILLISECOND);
        load.run(200_000, timeout, Duration::from_secs(1));
        let run_period = |_| {
            load.stall_link(60 * MILLISECOND);
            load.run(200_000, timeout, 200 * MILLISECOND).success_count
        };
        (0..10).map(run_period).sum::<u32>()
    });
    assert!(
        count * 10 >= expected_count * 9,
        "deadlines cost over a tenth of the goodput: {count} of {expected_count}"
    );
}

#[test]
fn a_long_round_trip_is_no_backlog() {
    let mut load = Load::start(50_000, 20 * MILLISECOND);
    assert_eq!(load.run(20_000, DEADLINE, Duration::from_secs(2)).count_errors(), 0);
}

#[test]
fn a_round_trip_that_has_grown_is_no_backlog() {
    // A direct write takes two round trips.
    for (round_trip_ms, timeout_ms, rate) in [(50, 300, 2_000), (150, 1_000, 1_000), (15, 50, 20_000)] {
        let (mut load, timeout) = (Load::start(200_000, MILLISECOND), Some(timeout_ms * MILLISECOND));
        load.round_trip = round_trip_ms * MILLISECOND;
        load.run(rate, timeout, Duration::from_secs(4));
        assert_eq!(load.run(rate, timeout, Duration::from_secs(2)).count_errors(), 0, "{round_trip_ms} ms");
    }
}

#[test]
fn a_stall_refuses_no_call_that_can_outlast_it() {
    for rate in [10, 200, 4_000] {
        let mut load = Load::start(20_000, MILLISECOND);
        load.run(rate, None, Duration::from_secs(1));
        load.stall_link(Duration::from_secs(2));
        let mut error_count = load.run(rate, None, Duration::from_secs(2) + 5 * MILLISECOND).count_errors();
        (0..4_096).for_each(|_| load.submit_call(None));
        error_count += load.run(rate, None, Duration::from_secs(2)).count_errors();
        assert_eq!(error_count, 0, "rate {rate}");
    }
}

#[test]
fn a_stall_that_lets_a_few_answers_through_refuses_no_call() {
    for (rate, stall_ms) in
        [(20_000, 400), (20_000, 500), (2_000, 600), (20_000, 1_200), (20_000, 2_500), (500, 2_500)]
    {
        for (is_reading, round_trip_ms) in [(false, 2), (true, 2), (false, 8), (true, 8)] {
            let mut load = Load { is_reading, ..Load::start(69_000, round_trip_ms * MILLISECOND) };
            let mut error_count = load.run(rate, None, 500 * MILLISECOND).count_errors();
            for _ in 0..3 {
                for tenths in [6, 1, 1, 1, 1] {
                    let duration = MILLISECOND * stall_ms * tenths / 10;
                    load.stall_link(duration);
                    error_count += load.run(rate, None, duration + 4 * STEP).count_errors();
                }
                error_count += load.run(rate, None, 1_500 * MILLISECOND).count_errors();
            }
            assert_eq!(
                error_count, 0,
                "{rate}/s, stall {stall_ms} ms, is_reading {is_reading}, round trip {round_trip_ms} ms"
            );
        }
    }
}

/// The first calls are admitted, because a stall begins in the same way. They must fail without effect.
#[test]
fn a_lasting_slowdown_is_refused_like_an_overload() {
    for (capacity, late_percent) in [(2_000, 1), (1_000, 1), (600, 1), (400, 5), (200, 5)] {
        let mut load = Load::start(20_000, MILLISECOND);
        load.run(4_000, None, Duration::from_secs(5));
        load.service_time = Duration::from_secs(1) / capacity;
        let tallies = [(); 3].map(|()| load.run(4_000, None, Duration::from_secs(10)));
        for tally in tallies {
            assert!(
                tally.success_count >= capacity * 10 && tally.unknown_count == 0,
                "{capacity}/s: {tally:?}"
            );
        }
        assert!(
            tallies[2].failure_count * 100 < tallies[2].refusal_count * late_percent,
            "{capacity}/s: {tallies:?}"
        );
    }
}

/// Open: a slowdown begins like a stall, whose calls are admitted (`journal/bugs/stall-was-taken-for-an-overload.md`).
#[test]
#[should_panic(expected = "calls failed late instead of being refused")]
fn the_first_seconds_of_a_slowdown_are_refused_like_an_overload() {
    for capacity in [2_000, 1_000, 600] {
        let mut load = Load::start(20_000, MILLISECOND);
        load.run(4_000, None, Duration::from_secs(5));
        load.service_time = Duration::from_secs(1) / capacity;
        let tally = load.run(4_000, None, Duration::from_secs(10));
        assert!(
            tally.failure_count * 100 < tally.refusal_count,
            "calls failed late instead of being refused, at {capacity}/s: {tally:?}"
        );
    }
}

#[test]
fn a_slowdown_that_begins_with_a_stall_leaves_few_outcomes_unknown() {
    let mut load = Load::start(20_000, MILLISECOND);
    load.run(4_000, None, Duration::from_secs(5));
    load.service_time = Duration::from_secs(1) / 600;
    load.stall_link(Duration::from_secs(2));
    let tally = load.run(4_000, None, Duration::from_secs(12));
    assert!(tally.success_count >= 5_700 && tally.unknown_count * 1_000 < tally.success_count, "{tally:?}");
}

/// Open: `journal/bugs/stall-was-taken-for-an-overload.md`.
#[test]
#[should_panic(expected = "writes were sent that the link could not commit in time")]
fn a_slowdown_by_a_factor_of_50_leaves_no_outcome_unknown() {
    let mut load = Load::start(20_000, MILLISECOND);
    load.run(4_000, None, Duration::from_secs(5));
    load.service_time = Duration::from_secs(1) / 80;
    let tally = load.run(4_000, None, Duration::from_secs(10));
    assert!(tally.unknown_count == 0, "writes were sent that the link could not commit in time: {tally:?}");
}

#[test]
fn a_round_trip_that_has_grown_refuses_no_call_also_beside_a_silent_home() {
    for (round_trip_ms, silent_arrays) in [(120, 0..0), (400, 0..0), (120, 0..1), (400, 0..1)] {
        // The silent home's calls share no sector with the others.
        let expected_count = 2_000 * (4 - silent_arrays.len() as u32);
        let mut load = Load { silent_arrays, ..Load::start(20_000, MILLISECOND) };
        load.run(2_000, None, Duration::from_secs(2));
        load.round_trip = round_trip_ms * MILLISECOND;
        load.run(2_000, None, Duration::from_secs(6));
        let tally = load.run(2_000, None, Duration::from_secs(4));
        assert!(tally.success_count * 100 >= expected_count * 95, "{round_trip_ms} ms: {tally:?}");
        assert_eq!(tally.refusal_count, 0, "{round_trip_ms} ms");
    }
}

#[test]
fn the_open_calls_of_a_silent_home_are_no_backlog() {
    let mut load = Load { silent_arrays: 0..2, ..Load::start(20_000, MILLISECOND) };
    load.run(2_000, None, Duration::from_secs(3));
    assert_eq!(load.run(2_000, DEADLINE, Duration::from_secs(1)).refusal_count, 0);
}

#[test]
fn erasures_that_wait_for_a_paused_member_are_no_backlog() {
    const INTERVAL: Duration = Duration::from_millis(20);
    let mut load = Load { is_stable_held: true, ..Load::start(20_000, MILLISECOND) };
    let (mut refusal_count, mut timeout_count) = (0, 0);
    for _ in 0..500 {
        for sector in 0..2 {
            let erasure = Operation::WaitErased { sector, version: VolumeVersion::UNWRITTEN };
            load.state.submit_with_deadline(
                load.now,
                erasure,
                Some(load.now + 100 * INTERVAL),
                Context::Call(None),
            );
        }
        load.submit_call(Some(Duration::from_secs(1)));
        let tally = load.run(0, None, INTERVAL);
        refusal_count += tally.refusal_count;
        timeout_count += tally.failure_count;
    }
    assert_eq!(timeout_count, 802, "the erasures through 8 s time out, and no write fails");
    assert_eq!(refusal_count, 0);
}
