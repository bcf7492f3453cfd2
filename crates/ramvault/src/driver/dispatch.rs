//! Decides which thread encodes each entry of the cache array, and writes to each of its sockets
//! (`journal/commit-path.md`).
//!
//! A write that wakes a member takes about 30 us. A commit waits for ten, and the volume thread could answer no call
//! during them. So polling sender threads share them.

use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::{EncodeJob, EncodedEntry, Timestamp};
use ramvault_transport::Transport;

use super::mailbox::WakeFunction;
use super::senders::{Job, SenderPool};

/// From this many sectors, encoding an entry takes longer than passing it to a sender thread and back.
const MIN_ENCODE_JOB_SECTORS: usize = 8;
/// From this many sectors, a write takes longer than waking another sender thread.
const MIN_LARGE_SEND_SECTORS: usize = 16;
/// If no small job returns for this long, the polling senders probably wait for a CPU.
const STALL_TIMEOUT: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct Dispatcher {
    /// `None` without sender threads.
    pub senders: Option<SenderPool>,
    /// The `Job::SmallSend`s that have not returned.
    small_job_count: usize,
    /// From this time the volume thread writes by itself, while `small_job_count` is at its limit.
    stall_time: Timestamp,
    /// When `start_sends` must run again, unless a job returns first.
    pub deadline: Option<Timestamp>,
}

impl Dispatcher {
    /// Returns `None` if a sender thread takes `job`.
    pub fn encode_entry(&self, job: EncodeJob) -> Option<EncodedEntry> {
        match &self.senders {
            Some(senders) if job.get_sector_count() >= MIN_ENCODE_JOB_SECTORS => {
                senders.submit_job(Job::Encode(job));
                None
            }
            _ => Some(job.run()),
        }
    }

    /// Passes on the waiting sessions in turn, and writes to at most one on this thread.
    ///
    /// A job has only the messages that exist when it is taken. So just one small job waits for a sender, and a new
    /// entry still joins the next write of every other session.
    pub fn start_sends(&mut self, now: Timestamp, transport: &mut Transport) {
        let polling_count = self.senders.as_ref().map_or(0, SenderPool::get_polling_count);
        let small_job_limit = if polling_count == 0 { 0 } else { polling_count + 1 };
        self.deadline = loop {
            let is_at_limit = self.small_job_count >= small_job_limit;
            if is_at_limit && now < self.stall_time {
                break Some(self.stall_time);
            }
            let Some(mut job) = transport.take_send_job() else { break None };
            match &self.senders {
                Some(senders) if job.count_sectors() >= MIN_LARGE_SEND_SECTORS => {
                    senders.submit_job(Job::Send(job))
                }
                Some(senders) if !is_at_limit => {
                    self.small_job_count += 1;
                    self.stall_time = now + STALL_TIMEOUT;
                    senders.submit_job(Job::SmallSend(job));
                }
                _ => {
                    job.run();
                    transport.finish_send_job(now, job);
                    break Some(now);
                }
            }
        };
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

    pub fn record_finished_small_job(&mut self) {
        self.small_job_count -= 1;
    }
}
