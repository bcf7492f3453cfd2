//! Lends a link's sending half to another thread, which encodes, encrypts and writes its messages.

use std::io;

use ramvault_protocol::message::Body;
use ramvault_protocol::{Message, Timestamp};

use super::Links;
use crate::record::{ChannelId, Header};
use crate::sender::SendHalf;

/// Messages are dropped while this many for each of a link's channels wait for its sending half.
const MAX_DEFERRED_MESSAGES: usize = 256;

#[derive(Default)]
pub(super) struct Deferred {
    messages: Vec<(Header, Message)>,
    /// The last job's empty vector.
    spare: Vec<(Header, Message)>,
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
        self.messages.retain(|(header, _)| header.sender != channel);
        self.has_closed_channel |= self.is_lent;
    }
}

/// The deferred messages of one session. Call [`run`](Self::run) on any thread, then pass it to
/// [`Transport::finish_send_job`](crate::Transport::finish_send_job). The session sends nothing else in between.
pub struct SendJob {
    link_index: usize,
    sender: SendHalf,
    messages: Vec<(Header, Message)>,
    dropped_count: u64,
    result: io::Result<()>,
}

impl SendJob {
    /// Returns how many sectors the messages write, which is a measure of the job's cost.
    pub fn count_sectors(&self) -> usize {
        let count_message = |(_, message): &(_, Message)| match &message.body {
            Body::Write(write) => write.entries.iter().map(|entry| entry.shards.len()).sum(),
            _ => 0,
        };
        self.messages.iter().map(count_message).sum()
    }

    /// Encrypts the messages and writes them.
    pub fn run(&mut self) {
        for (header, message) in &self.messages {
            self.dropped_count += u64::from(!self.sender.queue_message(*header, message));
        }
        self.result = self.sender.write_queued();
        // After the write, because freeing the last copy of an entry takes time.
        self.messages.clear();
    }
}

impl Links {
    pub(super) fn push_deferred(&mut self, index: usize, header: Header, message: Message) -> bool {
        let link = self.get_link(index);
        let was_active = link.deferred.is_active();
        if link.deferred.messages.len() >= MAX_DEFERRED_MESSAGES * link.channels.len().max(1) {
            return false;
        }
        link.deferred.messages.push((header, message));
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
                let sender = link.sender.lend();
                return Some(SendJob { link_index, sender, messages, dropped_count: 0, result: Ok(()) });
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
        job.messages.clear();
        (link.deferred.is_lent, link.deferred.spare) = (false, job.messages);
        if link.deferred.is_active() {
            self.pending_jobs.push_back(job.link_index);
        }
        self.finish_write(now, job.link_index, job.result);
    }
}
