//! Submits a workload's requests on schedule and collects their samples.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::report::{Aggregator, Sample};
use super::workload::Schedule;
use super::{LoadReport, Outcome, Request, TrafficMeter, Workload};

const REQUESTS_PER_THREAD_PER_S: u64 = 75_000;
/// How often samples are aggregated and waiting threads check for cancellation.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Each sample makes three system calls per socket.
const TRAFFIC_INTERVAL: Duration = Duration::from_secs(1);
/// Lets every thread start before its first request is due.
const START_DELAY: Duration = Duration::from_millis(5);

/// A system under test.
pub trait Target: Sync {
    /// Starts `request` without waiting for it. It is called inside a default Tokio runtime, and any
    /// thread may finish `completion`.
    fn submit(&self, request: Request, completion: Completion);

    /// Whether every later request will fail, which ends the run.
    fn has_failed_permanently(&self) -> bool {
        false
    }
}

#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// `None` selects it from the rate and the core count.
    pub thread_count: Option<NonZero<usize>>,
    /// Open requests in a closed loop, over all threads.
    pub depth: NonZero<usize>,
    /// The latency that a failure counts as. A request that is this late is not submitted.
    pub timeout: Duration,
    /// Busy-wait for each start time. It removes the timer's wakeup latency from the results, and is
    /// off because it costs a core per thread. Turn it on when `schedule_lag_p99_us` is a large part of
    /// `p99_us` (`journal/load-generator.md`).
    pub busy_wait: bool,
}

impl LoadOptions {
    pub const DEFAULT_DEPTH: NonZero<usize> = NonZero::new(8192).unwrap();

    fn select_thread_count(&self, workload: &Workload) -> usize {
        let max_count = get_max_thread_count();
        let automatic_count = workload.get_peak_rate().map_or(max_count, |rate| {
            (rate.div_ceil(REQUESTS_PER_THREAD_PER_S) as usize).clamp(1, max_count)
        });
        let count = self.thread_count.map_or(automatic_count, NonZero::get);
        if workload.is_closed_loop() { count.min(self.depth.get()) } else { count }
    }
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            thread_count: None,
            depth: Self::DEFAULT_DEPTH,
            timeout: Duration::from_secs(5),
            busy_wait: false,
        }
    }
}

/// Leaves most cores to the system under test.
pub(super) fn get_max_thread_count() -> usize {
    (thread::available_parallelism().map_or(1, NonZero::get) / 8).clamp(1, 8)
}

/// What one generator thread shares with its open requests.
struct ThreadState {
    start: Instant,
    thread: Thread,
    samples: Arc<Mutex<Vec<Sample>>>,
    open_count: AtomicUsize,
    /// A closed-loop thread resumes at this `open_count`, so that one wakeup submits many requests.
    resume_count: Option<usize>,
}

/// Records the end of one request. Dropping it unfinished records an error.
pub struct Completion {
    state: Arc<ThreadState>,
    scheduled_at: Duration,
    submitted_at: Duration,
    outcome: Outcome,
}

impl Completion {
    pub fn finish(mut self, outcome: Outcome) {
        self.outcome = outcome;
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        let Self { ref state, scheduled_at, submitted_at, outcome } = *self;
        let sample = Sample { scheduled_at, submitted_at, finished_at: state.start.elapsed(), outcome };
        let mut samples = state.samples.lock();
        samples.push(sample);
        // Under the lock, so that a request is always either sampled or open.
        let open_count = state.open_count.fetch_sub(1, Ordering::Relaxed) - 1;
        drop(samples);
        if state.resume_count == Some(open_count) {
            state.thread.unpark();
        }
    }
}

struct Run<'a, T> {
    target: &'a T,
    workload: &'a Workload,
    options: &'a LoadOptions,
    is_cancelled: &'a AtomicBool,
    start: Instant,
}

/// Runs `workload` until it ends or `is_cancelled` is set, then waits for the open requests.
pub fn run_load(
    target: &impl Target,
    workload: &Workload,
    options: &LoadOptions,
    is_cancelled: &AtomicBool,
) -> LoadReport {
    let thread_count = options.select_thread_count(workload);
    let runtime = &tokio::runtime::Runtime::new().expect("cannot start a Tokio runtime");
    let mut traffic_meter = TrafficMeter::start();
    let run = &Run { target, workload, options, is_cancelled, start: Instant::now() + START_DELAY };
    let sample_buffers: Vec<Arc<Mutex<Vec<Sample>>>> = (0..thread_count).map(|_| Arc::default()).collect();
    let mut aggregator = Aggregator::new(options.timeout);
    let mut collected = Vec::new();
    let mut collect_samples = || {
        for buffer in &sample_buffers {
            std::mem::swap(&mut collected, &mut *buffer.lock());
            collected.drain(..).for_each(|sample| aggregator.record_sample(sample));
        }
    };
    let unfinished_samples: Vec<Sample> = thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count)
            .map(|index| {
                let schedule = workload.create_schedule(index as u64, thread_count as u64);
                let depth = (options.depth.get() + index) / thread_count;
                let samples = Arc::clone(&sample_buffers[index]);
                scope.spawn(move || {
                    let _context = runtime.enter();
                    run.run_thread(schedule, depth, samples)
                })
            })
            .collect();
        let mut traffic_deadline = run.start + TRAFFIC_INTERVAL;
        while !threads.iter().all(|thread| thread.is_finished()) {
            thread::sleep(POLL_INTERVAL);
            collect_samples();
            if Instant::now() >= traffic_deadline {
                traffic_meter.sample_sockets();
                traffic_deadline += TRAFFIC_INTERVAL;
            }
        }
        threads.into_iter().flat_map(|thread| thread.join().expect("a generator thread panicked")).collect()
    });
    collect_samples();
    unfinished_samples.into_iter().for_each(|sample| aggregator.record_sample(sample));
    let min_duration = workload.get_duration().filter(|_| !run.is_stopped());
    aggregator.build_report(min_duration.unwrap_or_default(), traffic_meter.sample_sockets())
}

impl<T: Target> Run<'_, T> {
    /// Returns the samples that were not yet collected, with a timeout for each request still open.
    fn run_thread(&self, schedule: Schedule, depth: usize, samples: Arc<Mutex<Vec<Sample>>>) -> Vec<Sample> {
        // The default slack of 50 us would be added to every latency. A failure shows as schedule lag.
        let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
        let state = Arc::new(ThreadState {
            start: self.start,
            thread: thread::current(),
            samples,
            open_count: AtomicUsize::new(0),
            resume_count: self.workload.is_closed_loop().then(|| depth - depth.div_ceil(8)),
        });
        self.sleep_until(Duration::ZERO);
        for (time, request) in schedule {
            let scheduled_at = if self.workload.is_closed_loop() {
                self.wait_for_capacity(&state, depth)
            } else {
                self.sleep_until(time);
                Some(time)
            };
            let Some(scheduled_at) = scheduled_at.filter(|_| !self.is_stopped()) else { break };
            self.submit_request(&state, request, scheduled_at);
        }
        self.wait_for_open_requests(&state)
    }

    fn is_stopped(&self) -> bool {
        self.is_cancelled.load(Ordering::Relaxed) || self.target.has_failed_permanently()
    }

    fn sleep_until(&self, time: Duration) {
        while let Some(remaining) = (self.start + time).checked_duration_since(Instant::now())
            && !self.is_stopped()
        {
            if self.options.busy_wait {
                std::hint::spin_loop();
            } else {
                thread::sleep(remaining.min(POLL_INTERVAL));
            }
        }
    }

    /// Returns the time at which fewer than `depth` requests were open, or `None` at the end of the run.
    fn wait_for_capacity(&self, state: &ThreadState, depth: usize) -> Option<Duration> {
        loop {
            let now = self.start.elapsed();
            if self.is_stopped() || self.workload.get_duration().is_some_and(|duration| now >= duration) {
                return None;
            }
            if state.open_count.load(Ordering::Relaxed) < depth {
                return Some(now);
            }
            thread::park_timeout(POLL_INTERVAL);
        }
    }

    fn submit_request(&self, state: &Arc<ThreadState>, request: Request, scheduled_at: Duration) {
        state.open_count.fetch_add(1, Ordering::Relaxed);
        let submitted_at = self.start.elapsed();
        let outcome = Outcome::Error("abandoned");
        let completion = Completion { state: Arc::clone(state), scheduled_at, submitted_at, outcome };
        if submitted_at > scheduled_at + self.options.timeout {
            completion.finish(Outcome::Error("not_submitted"));
        } else {
            self.target.submit(request, completion);
        }
    }

    fn wait_for_open_requests(&self, state: &ThreadState) -> Vec<Sample> {
        let last_submitted_at = self.start.elapsed();
        // An update is two operations, each with the timeout.
        let deadline = last_submitted_at + 2 * self.options.timeout;
        while state.open_count.load(Ordering::Relaxed) > 0 && self.start.elapsed() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
        let timeout_sample = Sample {
            scheduled_at: last_submitted_at,
            submitted_at: last_submitted_at,
            finished_at: deadline,
            outcome: Outcome::Error("timeout"),
        };
        let mut buffer = state.samples.lock();
        let mut samples = std::mem::take(&mut *buffer);
        samples.extend(std::iter::repeat_n(timeout_sample, state.open_count.load(Ordering::Relaxed)));
        samples
    }
}

/// Returns the user and system time of all threads of this process.
pub fn get_process_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{Distribution, OperationKind, Trace};

    impl<F: Fn(Request, Completion) + Sync> Target for F {
        fn submit(&self, request: Request, completion: Completion) {
            self(request, completion);
        }
    }

    fn create_trace_workload(rows: &str) -> Workload {
        let trace = Trace::parse(format!("time_us,op,sector\n{rows}").as_bytes(), 10).unwrap();
        Workload::Trace { trace, is_closed_loop: false }
    }

    fn create_closed_loop(duration: Duration) -> Workload {
        let (kind, distribution) = (OperationKind::Read, Distribution::Uniform);
        Workload::Synthetic { kind, distribution, sector_count: 10, rate: 0, duration, seed: 0 }
    }

    #[test]
    fn a_stall_counts_against_the_requests_scheduled_during_it() {
        let target = |request: Request, completion: Completion| {
            completion.finish(Outcome::Success);
            if request.sector == 0 {
                thread::sleep(Duration::from_millis(200));
            }
        };
        let workload = create_trace_workload("0,read,0\n1000,read,1\n2000,read,1\n");
        let report = run_load(&target, &workload, &LoadOptions::default(), &AtomicBool::new(false));
        assert_eq!((report.operation_count, report.error_count), (3, 0));
        assert!(report.p50_us >= 198_000, "{report:?}");
    }

    #[test]
    fn a_closed_loop_stops_at_its_depth_and_counts_unanswered_requests() {
        let open_requests = Mutex::new(Vec::new());
        let target = |_: Request, completion: Completion| open_requests.lock().push(completion);
        let options = LoadOptions {
            thread_count: NonZero::new(3),
            depth: NonZero::new(10).unwrap(),
            timeout: Duration::from_millis(500),
            ..LoadOptions::default()
        };
        let report =
            run_load(&target, &create_closed_loop(Duration::from_secs(2)), &options, &AtomicBool::new(false));
        assert_eq!((report.operation_count, report.error_counts_by_kind["timeout"]), (10, 10));
        assert_eq!(report.operations_per_s, 0.0);
    }

    #[test]
    fn cancellation_ends_the_run_and_a_dropped_completion_is_an_error() {
        let is_cancelled = AtomicBool::new(false);
        let target = |_: Request, _: Completion| is_cancelled.store(true, Ordering::Relaxed);
        let workload = create_trace_workload("0,read,0\n3600000000,read,0\n");
        let report = run_load(&target, &workload, &LoadOptions::default(), &is_cancelled);
        assert_eq!((report.operation_count, report.error_counts_by_kind["abandoned"]), (1, 1));
    }
}
