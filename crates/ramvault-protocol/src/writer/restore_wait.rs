//! After a majority seal, a successor attaches a home only once its connected owner has rewritten what it has in
//! memory. That owner may be fenced on the cache array already (`journal/only-copy.md`).

use std::time::Duration;

use super::ArrayWriter;
use super::attach::State;
use crate::message::{Body, OwnerQuery};
use crate::{ArrayEvent, RESTORE_OBJECTION, Segment, Timestamp};

const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a hung owner delays the attach of a home that has had a majority seal.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct RestoreWait {
    majority_segment: Segment,
    /// A report counts only if its query had a higher stamp.
    stamp: u64,
    query_time: Timestamp,
    deadline: Timestamp,
}

impl ArrayWriter {
    /// Call before the attach requests are sent.
    pub(super) fn drive_restore_wait(&mut self) {
        let majority_segment = self.record.majority_segment;
        // The wait outlasts a quorum that flaps, which would otherwise restart it for ever.
        self.restore_wait.take_if(|wait| wait.majority_segment != majority_segment);
        let is_needed = matches!(self.state, State::Attaching(request) if request.should_await_restore)
            && majority_segment > Segment(0)
            && (self.restore_wait.is_some() || (self.has_read_quorum() && !self.is_owner_absent()));
        if !is_needed {
            return;
        }
        self.events.extend(self.restore_wait.is_none().then_some(ArrayEvent::AwaitingRestore));
        let wait = self.restore_wait.get_or_insert(RestoreWait {
            majority_segment,
            stamp: self.last_stamp,
            query_time: self.now,
            deadline: self.now + ANSWER_TIMEOUT,
        });
        if wait.query_time <= self.now && self.now < wait.deadline {
            wait.query_time = self.now + QUERY_INTERVAL;
            let query = OwnerQuery { standby: self.key, stamp: self.create_stamp() };
            self.find_reachable_voters()
                .iter()
                .for_each(|slot| self.send_to_slot(slot, Body::OwnerQuery(query)));
        }
    }

    /// Returns `None` unless the attach is waiting.
    pub(super) fn get_restore_wait_deadline(&self) -> Option<Timestamp> {
        let wait = self.restore_wait.as_ref().filter(|_| matches!(self.state, State::Attaching(_)))?;
        (self.now < wait.deadline && !self.is_owner_absent()).then(|| wait.query_time.min(wait.deadline))
    }

    pub(super) fn handle_restore_report(&mut self, query: OwnerQuery, unavailable_arrays: &[u32]) {
        if let Some(wait) = self.restore_wait.as_mut().filter(|wait| wait.stamp < query.stamp) {
            let is_restoring = unavailable_arrays.contains(&RESTORE_OBJECTION);
            wait.stamp = query.stamp;
            wait.deadline = if is_restoring { self.now + ANSWER_TIMEOUT } else { self.now };
        }
    }
}
