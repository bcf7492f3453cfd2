//! Threads that encrypt and write the cache array's frames when one thread cannot keep up
//! (`journal/sender-threads.md`).

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::{Duration, Instant};

use ramvault_protocol::Timestamp;
use ramvault_transport::SendJob;

use super::Driver;

const RATE_WINDOW: Duration = Duration::from_millis(10);

/// Dropping it ends the threads.
pub(super) struct SenderPool {
    /// By thread. A link has at most one job, which bounds the queues.
    job_queues: Vec<Sender<SendJob>>,
    finished_jobs: Receiver<SendJob>,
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
        let (finished_queue, finished_jobs) = channel();
        let start_thread = |index| {
            let (job_queue, jobs) = channel();
            let (driver, finished_queue) = (Arc::clone(driver), finished_queue.clone());
            let cpus = cpus.clone();
            std::thread::Builder::new().name(format!("ramvault-send{index}")).spawn(move || {
                crate::set_thread_cpus(&cpus);
                while let Some(mut job) = receive_job(&jobs, polling_duration) {
                    job.run();
                    // This fails only once the worker has exited.
                    let _ = finished_queue.send(job);
                    driver.signals[worker].notify();
                }
            })?;
            Ok(job_queue)
        };
        Ok(Self {
            job_queues: (0..thread_count).map(start_thread).collect::<io::Result<_>>()?,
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

    pub fn submit_job(&self, job: SendJob) {
        let queue = &self.job_queues[job.link_index() % self.job_queues.len()];
        queue.send(job).expect("a sender thread runs until its queue is dropped");
    }

    pub fn poll_finished_job(&self) -> Option<SendJob> {
        self.finished_jobs.try_recv().ok()
    }
}

fn receive_job(jobs: &Receiver<SendJob>, polling_duration: Duration) -> Option<SendJob> {
    let start = Instant::now();
    loop {
        match jobs.try_recv() {
            Err(TryRecvError::Empty) if start.elapsed() < polling_duration => std::hint::spin_loop(),
            Err(TryRecvError::Empty) => return jobs.recv().ok(),
            result => return result.ok(),
        }
    }
}
