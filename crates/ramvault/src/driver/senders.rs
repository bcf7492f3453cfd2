//! Threads that encode the cache array's entries, write its frames and wake its callers when one thread
//! cannot keep up (`journal/sender-threads.md`).

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, TryRecvError, unbounded};
use ramvault_protocol::{EncodeJob, EncodedEntry, Timestamp};
use ramvault_transport::SendJob;

use super::Driver;
use super::results::Results;

const RATE_WINDOW: Duration = Duration::from_millis(10);

pub(super) enum Job {
    Encode(EncodeJob),
    Send(SendJob),
    Deliver(Results),
}

pub(super) enum FinishedJob {
    Encode(EncodedEntry),
    Send(SendJob),
}

impl Job {
    fn run(self) -> Option<FinishedJob> {
        match self {
            Self::Encode(job) => Some(FinishedJob::Encode(job.run())),
            Self::Send(mut job) => {
                job.run();
                Some(FinishedJob::Send(job))
            }
            Self::Deliver(mut results) => {
                results.deliver();
                None
            }
        }
    }
}

/// Dropping it ends the threads.
pub(super) struct SenderPool {
    /// Bounded by the writer's window, the open operations, and one job for each link.
    job_queue: Sender<Job>,
    finished_jobs: Receiver<FinishedJob>,
    /// The writes per `RATE_WINDOW` from which the threads are used.
    min_write_count: u64,
    window_end: Timestamp,
    write_count: u64,
    previous_write_count: u64,
}

pub(super) struct SenderSetup {
    pub thread_count: usize,
    pub min_writes_per_s: u64,
    /// How long a thread polls for its next job before it sleeps.
    pub polling_duration: Duration,
    pub cpus: Vec<usize>,
    /// The worker that takes the finished jobs.
    pub worker: usize,
}

impl SenderPool {
    pub fn start(driver: &Arc<Driver>, setup: SenderSetup) -> io::Result<Self> {
        let SenderSetup { thread_count, min_writes_per_s, polling_duration, cpus, worker } = setup;
        let ((job_queue, jobs), (finished_queue, finished_jobs)) = (unbounded(), unbounded());
        for index in 0..thread_count {
            let (driver, jobs, finished_queue) = (Arc::clone(driver), jobs.clone(), finished_queue.clone());
            let cpus = cpus.clone();
            std::thread::Builder::new().name(format!("ramvault-send{index}")).spawn(move || {
                crate::set_thread_cpus(&cpus);
                while let Some(job) = receive_job(&jobs, polling_duration) {
                    // A lost job would block the log for good. A caller's waker can panic too.
                    let Ok(finished_job) = catch_unwind(AssertUnwindSafe(|| job.run())) else {
                        driver.apply_input(|state, _| state.lifecycle.record_sender_failure());
                        continue;
                    };
                    // The send fails only once the worker has exited.
                    if finished_job.is_some_and(|job| finished_queue.send(job).is_ok()) {
                        driver.signals[worker].notify();
                    }
                }
            })?;
        }
        Ok(Self {
            job_queue,
            finished_jobs,
            min_write_count: (min_writes_per_s as f64 * RATE_WINDOW.as_secs_f64()) as u64,
            window_end: Timestamp::ZERO,
            write_count: 0,
            previous_write_count: 0,
        })
    }

    pub fn record_writes(&mut self, write_count: usize) {
        self.write_count += write_count as u64;
    }

    /// Returns whether the write rate, in this window or the previous one, calls for the threads.
    pub fn is_needed(&mut self, now: Timestamp) -> bool {
        if now >= self.window_end {
            self.previous_write_count =
                if now < self.window_end + RATE_WINDOW { self.write_count } else { 0 };
            (self.write_count, self.window_end) = (0, now + RATE_WINDOW);
        }
        self.write_count.max(self.previous_write_count) >= self.min_write_count
    }

    pub fn submit_job(&self, job: Job) {
        self.job_queue.send(job).expect("a sender thread runs until its queue is dropped");
    }

    /// Moves the completions of `results` to a sender thread.
    pub fn offload_completions(&self, results: &mut Results) {
        if !results.completions.is_empty() {
            let mut offloaded = Results::default();
            results.move_completions_to(&mut offloaded, usize::MAX);
            self.submit_job(Job::Deliver(offloaded));
        }
    }

    pub fn poll_finished_job(&self) -> Option<FinishedJob> {
        self.finished_jobs.try_recv().ok()
    }
}

fn receive_job(jobs: &Receiver<Job>, polling_duration: Duration) -> Option<Job> {
    let start = Instant::now();
    loop {
        match jobs.try_recv() {
            Err(TryRecvError::Empty) if start.elapsed() < polling_duration => std::hint::spin_loop(),
            Err(TryRecvError::Empty) => return jobs.recv().ok(),
            result => return result.ok(),
        }
    }
}
