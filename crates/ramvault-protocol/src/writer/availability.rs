//! Tells whether enough voters answer, and if not, why.

use super::ArrayWriter;
use crate::{ArrayEvent, NodeKey, SlotSet, Timestamp, Unavailability};

#[derive(Default)]
pub(super) struct Availability {
    /// Enclaves that answered that no record lists them, with the time of the last such answer.
    blanks: Vec<(NodeKey, Timestamp)>,
    quorum_lost_since: Option<Timestamp>,
    reported: Option<Unavailability>,
    pub deadline: Option<Timestamp>,
}

impl Availability {
    pub fn record_blank(&mut self, key: NodeKey, now: Timestamp, slot_count: usize) {
        self.blanks.retain(|&(blank, _)| blank != key);
        if self.blanks.len() == slot_count {
            self.blanks.remove(0);
        }
        self.blanks.push((key, now));
    }
}

impl ArrayWriter {
    fn find_reachable_slots(&self) -> SlotSet {
        self.select_slots(|link| {
            link.has_answered && !link.is_silent(self.now, self.config.unreachable_timeout)
        })
    }

    fn count_reachable_voters(&self) -> usize {
        self.find_reachable_slots().intersection(self.select_slots(|link| link.is_voter)).len()
    }

    /// A write that starts with fewer voters could commit and then be unreadable.
    pub(super) fn has_read_quorum(&self) -> bool {
        self.count_reachable_voters() >= self.geometry.read_quorum()
    }

    pub(super) fn describe_unavailability(&self) -> Unavailability {
        let (slot_count, reachable_count) = (self.links.len(), self.find_reachable_slots().len());
        let voter_count = self.count_reachable_voters();
        let is_recent =
            |&&(_, time): &&(NodeKey, Timestamp)| self.now < time + self.config.unreachable_timeout;
        let blank_count =
            self.availability.blanks.iter().filter(is_recent).count().min(slot_count - reachable_count);
        Unavailability {
            slot_count: slot_count as u8,
            required_count: self.geometry.read_quorum() as u8,
            voter_count: voter_count as u8,
            blank_count: blank_count as u8,
            refilling_count: (reachable_count - voter_count) as u8,
            unreachable_count: (slot_count - reachable_count - blank_count) as u8,
        }
    }

    /// A lost read quorum is reported only after `unreachable_timeout`, so that a seal or a reconnection
    /// refuses no operation.
    pub(super) fn update_availability(&mut self) {
        let (mut cause, mut deadline) = (None, None);
        if self.has_read_quorum() {
            self.availability.quorum_lost_since = None;
        } else {
            let report_time = *self.availability.quorum_lost_since.get_or_insert(self.now)
                + self.config.unreachable_timeout;
            if report_time <= self.now {
                cause = Some(self.describe_unavailability());
            } else {
                deadline = Some(report_time);
            }
        }
        self.availability.deadline = deadline;
        if cause != self.availability.reported {
            self.availability.reported = cause;
            self.events.push_back(ArrayEvent::Availability(cause.map_or(Ok(()), Err)));
        }
    }
}
