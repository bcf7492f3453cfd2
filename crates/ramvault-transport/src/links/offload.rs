//! Lends a link's sending half to another thread, which encodes, encrypts and writes its messages.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ramvault_protocol::{PendingMessage, Timestamp};

use super::Links;
use crate::record::{ChannelId, Header};
use crate::sender::SendHalf;

/// Messages are dropped while this many for each of a link's channels wait for its sending half.
const MAX_DEFERRED_MESSAGES: usize = 256;

type Messages = Vec<(Header, PendingMessage)>;

/// The messages of a link's job until it starts, and otherwise `None`.
#[derive(Clone, Default)]
struct JobMessages(Arc<Mutex<Option<Messages>>>);

impl JobMessages {
    fn lock(&self) -> MutexGuard<'_, Option<Messages>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
pub(super) struct Deferred {
    /// For the next job.
    messages: Messages,
    job_messages: JobMessages,
    /// The last job's empty vector.
    spare: Messages,
    /// Whether a `SendJob` holds the link's sending half.
    is_lent: bool,
    /// Whether a channel has closed since then.
    has_closed_channel: bool,
}

impl Deferred {
    /// Returns whether a new message must wait behind others.
    pub(super) fn is_active(&self) -> bool {
        self.is_lent || !self.messages.is_empty()
    }

    pub(super) fn discard_channel(&mut self, channel: ChannelId) {
        for messages in self.job_messages.lock().iter_mut().chain([&mut self.messages]) {
            messages.retain(|(header, _)| header.sender != channel);
        }
        self.has_closed_channel |= self.is_lent;
    }
}

/// The deferred messages of one session. Call [`run`](Self::run) on any thread, then pass it to
/// [`Transport::finish_send_job`](crate::Transport::finish_send_job). The session sends nothing else in between.
/// Later messages join the job until it starts, so waiting in a queue does not cost them another write.
pub struct SendJob {
    link_index: usize,
    sender: SendHalf,
    messages: JobMessages,
    /// The vector of `messages` after the run.
    spare: Messages,
    dropped_count: u64,
    result: io::Result<()>,
}

impl SendJob {
    /// Returns how many sectors the messages write and do not discard, which is a measure of the job's cost.
    pub fn count_bodies(&self) -> usize {
        self.messages.lock().iter().flatten().map(|(_, message)| message.count_pending_bodies()).sum()
    }

    /// Encrypts the messages and writes them.
    pub fn run(&mut self) {
        let mut messages = self.messages.lock().take().unwrap_or_default();
        for (header, message) in &mut messages {
            self.dropped_count += u64::from(!self.sender.queue_message(*header, message.complete_message()));
        }
        self.result = self.sender.write_queued();
        // After the write, because wiping the last copy of an entry takes time.
        messages.clear();
        self.spare = messages;
    }
}

impl Links {
    pub(super) fn push_deferred(&mut self, index: usize, header: Header, message: PendingMessage) -> bool {
        let link = self.get_link(index);
        let was_active = link.deferred.is_active();
        let message_limit = MAX_DEFERRED_MESSAGES * link.channels.len().max(1);
        // A message must not overtake an earlier one, or the control record that opens its channel.
        let may_join_job = link.deferred.messages.is_empty() && !link.sender.has_backlog();
        let mut job_messages = link.deferred.job_messages.lock();
        let messages = job_messages.as_mut().filter(|_| may_join_job).unwrap_or(&mut link.deferred.messages);
        if messages.len() >= message_limit {
            return false;
        }
        messages.push((header, message));
        drop(job_messages);
        if !was_active {
            self.pending_jobs.push_back(index);
        }
        true
    }

    pub(crate) fn take_send_job(&mut self) -> Option<SendJob> {
        loop {
            let link_index = self.pending_jobs.pop_front()?;
            let link = self.get_link(link_index);
            let deferred = &mut link.deferred;
            // A closed channel may have taken the messages with it.
            if !deferred.is_lent && !deferred.messages.is_empty() {
                deferred.is_lent = true;
                let messages = std::mem::replace(&mut deferred.messages, std::mem::take(&mut deferred.spare));
                *deferred.job_messages.lock() = Some(messages);
                return Some(SendJob {
                    link_index,
                    sender: link.sender.lend(),
                    messages: deferred.job_messages.clone(),
                    spare: Vec::new(),
                    dropped_count: 0,
                    result: Ok(()),
                });
            }
        }
    }

    pub(crate) fn finish_send_job(&mut self, now: Timestamp, mut job: SendJob) {
        self.counters.dropped_count += job.dropped_count;
        let link = self.links[job.link_index].as_mut();
        let Some(link) = link.filter(|link| link.sender.has_same_socket(&job.sender)) else { return };
        if std::mem::take(&mut link.deferred.has_closed_channel) {
            job.sender.retain_channels(|channel| self.channels.get(channel).is_some());
        }
        link.sender.restore(job.sender);
        // A job that has not run loses its messages.
        *job.messages.lock() = None;
        (link.deferred.is_lent, link.deferred.spare) = (false, job.spare);
        if link.deferred.is_active() {
            self.pending_jobs.push_back(job.link_index);
        }
        self.finish_write(now, job.link_index, job.result);
    }
}
