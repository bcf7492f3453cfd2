//! Holds `stable` back while a reply with shards has not left the enclave, so that erasure covers the send queues.
//!
//! A write cannot erase a shard in an encoded reply, and dropping the reply at each write would starve a refill on a
//! slow link (journal/bugs/send-queue-outlived-an-erasure.md).

use std::time::Duration;

use crate::member::Member;
use crate::{Timestamp, Version};

/// A peer that does not read delays erasure for this long.
const MAX_BLOCKING_TIME: Duration = Duration::from_secs(3);

/// Each version is a [`Message::get_shard_version`](crate::Message::get_shard_version).
#[derive(Default)]
pub(super) struct ReplyHold {
    /// The version of the oldest reply since the outbox was last empty.
    pub outbox_version: Option<Version>,
    /// The version of the oldest reply in the transport's queues.
    queued_version: Option<Version>,
    /// Since when `queued_version` has been unchanged and below `applied`.
    blocking_since: Option<Timestamp>,
    /// When the caller must look at its queues again.
    pub deadline: Option<Timestamp>,
}

impl ReplyHold {
    pub fn get_version(&self) -> Option<Version> {
        self.outbox_version.into_iter().chain(self.queued_version).min()
    }
}

impl Member {
    pub fn has_queued_reply(&self) -> bool {
        self.replication.reply_hold.queued_version.is_some()
    }

    /// Takes the shard version of the oldest reply that waits for a full socket. Call it after sending a reply with
    /// shards, and before each `poll_transmit` loop while [`Self::has_queued_reply`].
    /// Returns true if the caller must wipe its queues now.
    #[must_use]
    pub fn set_queued_version(&mut self, now: Timestamp, version: Option<Version>) -> bool {
        self.now = now;
        let timeout = if self.has_spare_pressure() { self.config.status_timeout } else { MAX_BLOCKING_TIME };
        let is_blocking = version.is_some_and(|version| version < self.sequence.applied());
        let since = self
            .replication
            .reply_hold
            .blocking_since
            .filter(|_| version == self.replication.reply_hold.queued_version);
        let blocking_since = is_blocking.then(|| since.unwrap_or(now));
        let has_expired = blocking_since.is_some_and(|since| since + timeout <= now);
        let deadline = Some(now + self.config.retry_timeout).filter(|_| is_blocking && !has_expired);
        self.change_reply_hold(|hold| {
            (hold.queued_version, hold.blocking_since) =
                if has_expired { (None, None) } else { (version, blocking_since) };
            hold.deadline = deadline;
        });
        has_expired
    }

    /// Reports the `applied` that `change` releases.
    fn change_reply_hold(&mut self, change: impl FnOnce(&mut ReplyHold)) {
        let old_version =
            self.replication.reply_hold.get_version().filter(|&version| version < self.sequence.applied());
        change(&mut self.replication.reply_hold);
        if old_version.is_some() && old_version != self.replication.reply_hold.get_version() {
            self.replication.writer.is_ack_pending = true;
            self.finish_input();
        }
    }

    /// Call it when the caller has taken every reply from the outbox.
    pub(in crate::member) fn release_outbox_hold(&mut self) {
        if self.replication.reply_hold.outbox_version.is_some() {
            self.change_reply_hold(|hold| hold.outbox_version = None);
        }
    }
}
