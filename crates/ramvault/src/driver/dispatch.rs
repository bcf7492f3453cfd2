//! Decides which thread encodes each entry of the cache array, and writes to each of its sockets
//! (`journal/commit-path.md`).
//!
//! A write that wakes a member takes about 30 us. A commit waits for ten, and the volume thread could answer no call
//! during them. So polling sender threads share them.

use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::{EncodeJob, EncodedEntry, Timestamp};
use ramvault_transport::{SendJob, Transport};

use super::mailbox::WakeFunction;
use super::senders::{Job, SenderPool};

/// From this many sectors, encoding an entry takes longer than passing it to a sender thread and back.
const MIN_ENCODE_JOB_SECTORS: usize = 8;
/// From this many sectors, a write takes longer than waking another sender thread.
const MIN_LARGE_SEND_SECTORS: usize = 16;
/// If no small job returns for this long, the polling senders probably wait for a CPU.
const STALL_TIMEOUT: Duration = Duration::from_micros(100);
/// Under a backlog, small jobs also wait behind large ones, and the volume thread has no time to spare.
const BACKLOG_STALL_TIMEOUT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Dispatcher {
    /// `None` without sender threads.
    pub senders: Option<SenderPool>,
    /// The small jobs that have not returned.
    small_job_count: usize,
    /// When a small job last returned, or the first of the open ones was submitted.
    progress_time: Timestamp,
    pub has_backlog: bool,
    /// When `start_sends` must run again, unless a job returns first.
    pub deadline: Option<Timestamp>,
}

impl Dispatcher {
    /// Returns `None` if a sender thread takes `job`.
    pub fn encode_entry(&self, job: EncodeJob) -> Option<EncodedEntry> {
        match &self.senders {
            Some(senders) if job.count_bodies() >= MIN_ENCODE_JOB_SECTORS => {
                senders.submit_job(Job::Encode(job));
                None
            }
            _ => Some(job.run()),
        }
    }

    /// Passes on every waiting session, and writes to at most one on this thread.
    pub fn start_sends(&mut self, now: Timestamp, transport: &mut Transport) {
        let own_job = self.submit_sends(now, transport).or_else(|| self.take_stalled_job(now));
        let stall_time = self.get_stall_time();
        self.deadline = match own_job {
            Some(mut job) => {
                job.run();
                transport.finish_send_job(now, job);
                Some(now)
            }
            None => (self.small_job_count > 0 && now < stall_time).then_some(stall_time),
        };
    }

    /// Stops at the first job that no sender thread takes, and returns it.
    fn submit_sends(&mut self, now: Timestamp, transport: &mut Transport) -> Option<SendJob> {
        loop {
            let job = transport.take_send_job()?;
            match &self.senders {
                Some(senders) if job.count_bodies() >= MIN_LARGE_SEND_SECTORS => {
                    senders.submit_job(Job::Send(job))
                }
                Some(senders) if senders.get_polling_count() > 0 => {
                    if self.small_job_count == 0 {
                        self.progress_time = now;
                    }
                    self.small_job_count += 1;
                    senders.submit_small_job(job);
                }
                _ => return Some(job),
            }
        }
    }

    /// From this time the volume thread runs queued small jobs by itself.
    fn get_stall_time(&self) -> Timestamp {
        self.progress_time + if self.has_backlog { BACKLOG_STALL_TIMEOUT } else { STALL_TIMEOUT }
    }

    fn take_stalled_job(&mut self, now: Timestamp) -> Option<SendJob> {
        let job = self.senders.as_ref().filter(|_| now >= self.get_stall_time())?.take_small_job()?;
        self.small_job_count -= 1;
        Some(job)
    }

    /// A wakeup costs as much as five updates, so the volume thread leaves it to a polling sender.
    pub fn wake_thread(&self, wake: &WakeFunction) {
        match self.senders.as_ref().filter(|senders| senders.get_polling_count() > 0) {
            Some(senders) if senders.has_available_thread() => {
                senders.submit_job(Job::Wake(Arc::clone(wake)))
            }
            _ => wake(),
        }
    }

    pub fn record_finished_small_job(&mut self, now: Timestamp) {
        self.progress_time = now;
        self.small_job_count -= 1;
    }
}
