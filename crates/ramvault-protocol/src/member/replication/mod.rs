//! The owner's data path: its writes, the log's watermarks, and the replies to its reads.

mod label_scan;
mod labels;
mod reads;
mod reply_hold;
mod sequence;
mod writes;

use std::collections::VecDeque;
use std::sync::Arc;

pub(super) use self::labels::ReplyKind;
use self::reply_hold::ReplyHold;
pub(super) use self::sequence::Sequence;
use self::writes::WriterLink;
use super::Member;
use crate::message::{Body, Fetch};
use crate::volume::{BackupRecord, CopyTargetRecord};
use crate::{Destination, Message, NodeKey, Timestamp, Version};

pub(super) struct Replication {
    writer: WriterLink,
    /// The owner's reads that wait for catch-up, oldest first, each with its reply's kind.
    deferred_reads: VecDeque<(Fetch, ReplyKind)>,
    reply_hold: ReplyHold,
    is_owner_connected: bool,
    /// The last owner that has said that it closed the volume.
    detached_owner: Option<NodeKey>,
    /// Whether any owner has reported an online migration.
    is_migration_source: bool,
    backup_record: Option<Arc<BackupRecord>>,
    copy_target_record: Option<Arc<CopyTargetRecord>>,
}

impl Replication {
    pub fn new(now: Timestamp) -> Self {
        Self {
            writer: WriterLink::new(now),
            deferred_reads: VecDeque::new(),
            reply_hold: ReplyHold::default(),
            is_owner_connected: true,
            detached_owner: None,
            is_migration_source: false,
            backup_record: None,
            copy_target_record: None,
        }
    }

    pub fn enter_segment(&mut self, now: Timestamp) {
        self.writer = WriterLink::new(now);
        self.deferred_reads.clear();
    }

    /// Makes the next `poll_transmit` report this member's progress to the owner.
    pub fn request_ack(&mut self) {
        self.writer.is_ack_pending = true;
    }

    /// Returns when the owner last sent a message, or else when the segment began.
    pub fn last_message_time(&self) -> Timestamp {
        self.writer.last_message_time
    }

    /// Returns the newest entry of this segment that has a line without a header, or 0. Only format 5 tracks it.
    pub fn get_last_headerless_version(&self) -> Version {
        self.writer.last_headerless_version
    }

    /// Returns true if the writer is in contact, and has claimed no entry above `frontier` as sent.
    pub fn may_deliver_after(&self, frontier: Version) -> bool {
        self.writer.stamp > 0 && self.writer.sent_through <= frontier
    }

    pub fn has_deferred_read(&self) -> bool {
        !self.deferred_reads.is_empty()
    }

    /// Call it for each `message` that enters the outbox.
    pub fn record_queued_message(&mut self, message: &Message) {
        self.reply_hold.outbox_version = self.reply_hold.outbox_version.or(message.get_shard_version());
    }

    /// Returns the highest `applied` that the member may report while a reply with shards is queued.
    pub fn get_held_version(&self) -> Option<Version> {
        self.reply_hold.get_version()
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.reply_hold.deadline
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.reply_hold.deadline.take_if(|deadline| *deadline <= now);
    }

    pub fn is_owner_connected(&self) -> bool {
        self.is_owner_connected
    }

    pub fn detached_owner(&self) -> Option<NodeKey> {
        self.detached_owner
    }

    pub fn record_detach(&mut self, owner_key: NodeKey) {
        self.detached_owner = Some(owner_key);
    }

    pub fn is_migration_source(&self) -> bool {
        self.is_migration_source
    }

    pub fn record_export(&mut self) {
        self.is_migration_source = true;
    }
}

impl Member {
    /// Tells the member whether the owner in its record has a session.
    pub fn set_owner_connected(&mut self, is_connected: bool) {
        self.replication.is_owner_connected = is_connected;
    }

    pub(super) fn handle_backup_record(&mut self, record: Arc<BackupRecord>) {
        if record.supersedes(self.replication.backup_record.as_deref()) {
            self.replication.backup_record = Some(record);
        }
    }

    pub(super) fn handle_copy_target_record(&mut self, record: Arc<CopyTargetRecord>) {
        if record.supersedes(self.replication.copy_target_record.as_deref()) {
            self.replication.copy_target_record = Some(record);
        }
    }

    pub(super) fn send_copy_target_record(&mut self, destination: Destination) {
        if let Some(record) = self.replication.copy_target_record.clone() {
            self.send(destination, Body::CopyTargetRecord(record));
        }
    }

    pub(super) fn send_backup_record(&mut self, destination: Destination) {
        if let Some(record) = self.replication.backup_record.clone() {
            self.send(destination, Body::BackupRecord(record));
        }
    }
}
