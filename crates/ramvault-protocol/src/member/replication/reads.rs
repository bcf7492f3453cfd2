//! Answers the owner's reads, and defers those that are ahead of this member's log.

use super::ReplyKind;
use crate::member::Member;
use crate::message::{Body, Fetch};
use crate::{Cap, Destination};

impl Member {
    pub(in crate::member) fn handle_read(&mut self, fetch: Fetch, kind: ReplyKind) {
        self.replication.writer.last_message_time = self.now;
        if self.answer_read(&fetch, kind) {
            return;
        }
        self.replication.writer.is_ack_pending = true;
        // The owner's retry would come up to twice as late as the end of the catch-up.
        let is_lagging = self.is_voter() && self.sequence.last() < fetch.position;
        if is_lagging {
            self.shorten_catch_up_backoff();
        }
        if is_lagging
            && self.replication.deferred_reads.iter().all(|(read, _)| read.request_id != fetch.request_id)
        {
            if Cap::DeferredReads
                .mark_if(self.replication.deferred_reads.len() >= self.config.limits.read_batches)
            {
                self.replication.deferred_reads.pop_front();
            }
            self.replication.deferred_reads.push_back((fetch, kind));
        }
    }

    pub(in crate::member) fn answer_deferred_reads(&mut self) {
        while let Some((fetch, kind)) =
            self.replication.deferred_reads.pop_front_if(|(fetch, _)| fetch.position <= self.sequence.last())
        {
            self.answer_read(&fetch, kind);
        }
    }

    /// Returns whether it sent an answer.
    fn answer_read(&mut self, fetch: &Fetch, kind: ReplyKind) -> bool {
        // Unsealed answers from a read quorum prove that no later segment has begun.
        let reply =
            if self.is_voter() && !self.is_sealed() { self.create_fetch_reply(fetch, kind) } else { None };
        let Some((owner, reply)) = self.record.owner.zip(reply) else { return false };
        self.send(Destination::Node(owner.key), reply);
        true
    }

    pub(in crate::member) fn is_valid_fetch(&self, fetch: &Fetch) -> bool {
        fetch.sectors.len() <= self.refill_ranges.get_fetch_limit()
            && fetch.sectors.iter().all(|&sector| self.ranges.contains(sector))
    }

    /// Returns `None` until this member has applied the request's position.
    pub(in crate::member) fn create_fetch_reply(&mut self, fetch: &Fetch, kind: ReplyKind) -> Option<Body> {
        if !self.is_valid_fetch(fetch) {
            self.counters.refused_messages += 1;
            return None;
        }
        self.raise_commit(fetch.position);
        if self.sequence.last() < fetch.position {
            return None;
        }
        let mut shards = self.read_shards(&fetch.sectors, kind);
        shards.recurrence_count = self.recovery.recurrence_count();
        Some(Body::FetchReply { request_id: fetch.request_id, progress: self.get_progress(), shards })
    }
}
