//! A member's side of a lifecycle change, which only the owner can ask for.

use super::Member;
use crate::message::Body;
use crate::{Destination, Lifecycle, NodeKey, Record};

impl Member {
    /// The request ends with the segment, so a replay or a later owner never inherits it.
    pub(super) fn handle_lifecycle_request(&mut self, lifecycle: Lifecycle) {
        if !self.record.lifecycle.can_change_to(lifecycle) {
            self.counters.refused_messages += 1;
        } else if self.reasons.lifecycle.replace(lifecycle).is_none() {
            self.add_request();
        }
    }

    /// A new owner wins: it was promised the old lifecycle, and its writes would outdate a copy.
    pub(super) fn apply_lifecycle_request(&self, record: &mut Record) {
        if let Some(lifecycle) = self.reasons.lifecycle.filter(|_| record.owner == self.record.owner) {
            record.lifecycle = lifecycle;
        }
    }

    /// A sealed member stays silent, because the next record may have the lifecycle that `key` asks for.
    pub(super) fn refuse_attach(&mut self, key: NodeKey) {
        if self.is_voter() && !self.is_sealed() {
            self.send(Destination::Node(key), Body::WrongLifecycle);
        }
    }
}
