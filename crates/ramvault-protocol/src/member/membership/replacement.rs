//! A voter that a swap replaces exits only once that record would survive the further losses.
//!
//! Until then it ignores the record. Should all who know it die, the old segment still has its read quorum
//! and decides it again (journal/bugs/swap-record-dies-with-its-proposer.md).

use std::sync::Arc;

use crate::backoff::RetryTimer;
use crate::member::Member;
use crate::message::Body;
use crate::{Destination, NodeKey, Record};

pub(super) struct Replacement {
    /// The newest known record. It gives this member's slot to another.
    record: Arc<Record>,
    /// The members that have sent such a record, at most a blocking quorum.
    informed_keys: Vec<NodeKey>,
    pub timer: RetryTimer,
}

impl Member {
    /// Installs a decided record from `sender`, unless it swaps this voter out and too few members know that.
    pub(in crate::member) fn handle_record(&mut self, sender: NodeKey, record: Arc<Record>) {
        let is_replaced =
            self.is_voter() && record.can_follow(&self.record) && record.may_swap_slot(self.slot);
        if !is_replaced {
            return self.learn_record(record);
        }
        let replacement = self.membership.replacement.get_or_insert_with(|| Replacement {
            record: record.clone(),
            informed_keys: Vec::new(),
            timer: RetryTimer::new(self.now),
        });
        if record.find_slot(sender).is_some() && !replacement.informed_keys.contains(&sender) {
            replacement.informed_keys.push(sender);
        }
        if replacement.informed_keys.len() >= self.geometry.blocking_quorum() {
            self.learn_record(record);
        } else if record.segment > replacement.record.segment {
            replacement.record = record;
        }
    }

    /// Returns the newest record that this member can send, which it may not have installed.
    pub fn get_newest_record(&self) -> &Record {
        self.membership.replacement.as_ref().map_or(&self.record, |replacement| &replacement.record)
    }

    /// Sends the record to its members. Each answers the `GetRecord`, which has an older segment.
    pub(in crate::member) fn handle_replacement_timeout(&mut self) {
        let Some(replacement) = &mut self.membership.replacement else { return };
        if !replacement.timer.start_attempt(self.now, self.config.retry_timeout) {
            return;
        }
        let record = replacement.record.clone();
        for (slot, member) in record.iter_members() {
            self.send(Destination::Member(slot, member.key), Body::Record(record.clone()));
            self.send(Destination::Member(slot, member.key), Body::GetRecord);
        }
    }
}
