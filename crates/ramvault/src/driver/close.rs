//! Decides when a closing volume may disconnect and wipe its sectors.

use std::mem;
use std::time::{Duration, Instant};

use futures_channel::oneshot;
use ramvault_protocol::Timestamp;
use ramvault_protocol::volume::VolumeStatus;

use super::owner::Owner;

/// How long close waits for writes whose callers have timed out, and for write-backs in flight.
const CLOSE_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Of several calls, the earliest deadline and any force apply.
#[derive(Clone, Copy, Default)]
pub(crate) struct CloseOptions {
    /// It ends every wait but that for the only copy.
    pub deadline: Option<Instant>,
    pub should_drop_only_copy: bool,
}

#[derive(Default)]
pub(super) struct Close {
    /// Not empty once the volume is closing.
    pub senders: Vec<oneshot::Sender<()>>,
    deadline: Option<Timestamp>,
    should_drop_only_copy: bool,
    /// Set once the volume has no open operation.
    idle_deadline: Option<Timestamp>,
    /// The volume's `get_unrestored_count` when `idle_deadline` was set.
    unrestored_count: u64,
}

impl Close {
    /// A deadline that has passed is omitted, because the wait for the only copy outlasts it.
    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        self.deadline.into_iter().chain(self.idle_deadline).filter(|&deadline| now < deadline).min()
    }
}

impl Owner {
    pub fn begin_close(&mut self, options: CloseOptions, sender: oneshot::Sender<()>) {
        let close = &mut self.close;
        close.senders.retain(|sender| !sender.is_canceled());
        close.senders.push(sender);
        let deadline = options.deadline.map(|time| time.saturating_duration_since(self.driver.clock_origin));
        close.deadline = close.deadline.into_iter().chain(deadline).min();
        close.should_drop_only_copy |= options.should_drop_only_copy;
        // A migration's inputs are refused from now on, so no operation may wait for one.
        self.volume.cancel_export();
        self.volume.close_snapshots();
    }

    pub fn is_closing(&self) -> bool {
        !self.close.senders.is_empty()
    }

    fn is_close_overdue(&self, now: Timestamp) -> bool {
        self.close.deadline.is_some_and(|deadline| deadline <= now)
    }

    pub fn expire_operations_if_close_is_overdue(&mut self, now: Timestamp) {
        if self.is_close_overdue(now) {
            self.volume.expire_all_operations(now);
        }
    }

    /// Returns whether the volume has finished closing. It can add commands.
    pub fn advance_close(&mut self, now: Timestamp) -> bool {
        if !self.is_closing() || self.volume.get_open_operation_count() + self.deliveries.open_job_count > 0 {
            return false;
        }
        // A restore also rewrites what it can still read, which needs no value in memory.
        let unrestored_count = self.volume.get_unrestored_count();
        if mem::replace(&mut self.close.unrestored_count, unrestored_count) != unrestored_count {
            self.close.idle_deadline = Some(now + self.volume.get_config().attach_timeout);
        }
        let is_settled = *self.close.idle_deadline.get_or_insert(now + CLOSE_IDLE_TIMEOUT) <= now
            || !matches!(self.volume.get_status(), VolumeStatus::Serving { .. })
            || self.volume.is_idle()
            || self.is_close_overdue(now);
        if !is_settled || self.close.should_drop_only_copy {
            return is_settled;
        }
        let is_permitted =
            self.offers.get_copy_count() == 0 && self.volume.poll_permission_to_drop_values(now);
        // A silent array causes no further event for seconds, and the caller reads the metrics to explain its wait.
        self.publish_metrics(0);
        is_permitted
    }
}
