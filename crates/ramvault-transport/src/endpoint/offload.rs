//! Lends a link's sending half to another thread, which encodes, encrypts and writes its messages.

use std::io;

use ramvault_protocol::message::Body;
use ramvault_protocol::{Message, Timestamp, Transmit};

use super::Endpoint;
use crate::sender::SendHalf;

/// Messages are dropped while this many wait for a link's sending half.
const MAX_DEFERRED_MESSAGES: usize = 256;

/// The deferred messages of one link. Call [`run`](Self::run) on any thread, then pass it to
/// [`Transport::finish_send_job`](crate::Transport::finish_send_job). The link sends nothing else in between.
pub struct SendJob {
    pub(crate) endpoint_index: usize,
    link_index: usize,
    sender: SendHalf,
    messages: Vec<Message>,
    /// For each message, what `queue_sealed` returned.
    send_results: Vec<Option<usize>>,
    result: io::Result<usize>,
}

impl SendJob {
    /// Returns the link's index, for the next [`Endpoint::take_send_job`].
    pub(crate) fn get_link_index(&self) -> usize {
        self.link_index
    }

    /// Returns how many sectors the messages write, which is a measure of the job's cost.
    pub fn count_sectors(&self) -> usize {
        let count_message = |message: &Message| match &message.body {
            Body::Write(write) => write.entries.iter().map(|entry| entry.shards.len()).sum(),
            _ => 0,
        };
        self.messages.iter().map(count_message).sum()
    }

    /// Encrypts the messages and writes them.
    pub fn run(&mut self) {
        for message in self.messages.drain(..) {
            self.send_results.push(self.sender.queue_message(&message));
        }
        self.result = self.sender.write_queued();
    }
}

impl Endpoint {
    /// Like [`send`](Self::send), but leaves the work to a job from [`take_send_job`](Self::take_send_job).
    pub(crate) fn defer_send(&mut self, now: Timestamp, transmit: Transmit) {
        match self.find_link(now, transmit.destination) {
            Some(index) => _ = self.defer_message(now, index, transmit.message),
            None => self.context.counters.unroutable_count += 1,
        }
    }

    pub(super) fn defer_message(&mut self, now: Timestamp, index: usize, message: Message) -> bool {
        let link = self.get_link(index);
        link.connection.record_send(now);
        let has_room = link.deferred_messages.len() < MAX_DEFERRED_MESSAGES;
        if has_room {
            link.deferred_messages.push(message);
        }
        self.context.counters.dropped_count += u64::from(!has_room);
        has_room
    }

    /// Returns a job for the first link from `start_index` on, cyclically, that has deferred messages and no
    /// unfinished job.
    pub(crate) fn take_send_job(&mut self, start_index: usize) -> Option<SendJob> {
        let link_count = self.links.len();
        (start_index..start_index + link_count).map(|index| index % link_count).find_map(|link_index| {
            let link = self.links[link_index].as_mut();
            let link = link.filter(|link| !link.is_lent && !link.deferred_messages.is_empty())?;
            link.is_lent = true;
            Some(SendJob {
                endpoint_index: self.endpoint_index,
                link_index,
                sender: link.connection.sender.replace_with_placeholder(),
                messages: std::mem::take(&mut link.deferred_messages),
                send_results: Vec::new(),
                result: Ok(0),
            })
        })
    }

    /// Takes back a job of this endpoint. Its link may have closed since.
    pub(crate) fn finish_send_job(&mut self, now: Timestamp, job: SendJob) {
        job.send_results.into_iter().for_each(|result| self.context.counters.record_send(result));
        let link = self.links[job.link_index].as_mut();
        if let Some(link) = link.filter(|link| link.connection.sender.has_same_socket(&job.sender)) {
            (link.connection.sender, link.is_lent) = (job.sender, false);
            self.finish_write(now, job.link_index, job.result);
        }
    }
}
