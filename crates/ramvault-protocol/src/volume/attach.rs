//! Attach, and its end: fencing.

use std::mem;

use super::array::ArrayState;
use super::bulk::BulkPurpose;
use super::labels::LabelProgress;
use super::lines::LinePool;
use super::preload::Preload;
use super::standby::Standby;
use super::write_back::Eviction;
use super::{
    AttachCondition, BackupState, InvalidArgument, UnavailableCause, UnknownCause, VolumeError, VolumeLayout,
    VolumeState, VolumeStatus,
};
use crate::{ArrayCommand, Epoch, Timestamp};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Attach,
    Probe,
    Survey,
}

pub(super) struct AttachProgress {
    pub deadline: Timestamp,
    pub purpose: Purpose,
    /// Only a migration has one.
    pub condition: Option<AttachCondition>,
    /// The array that attaches before all others. `None` until the probe allows the attach.
    pub first_array: Option<usize>,
    /// The epoch that `first_array` is asked for.
    pub requested_epoch: Option<Epoch>,
    /// Whether the checks that protect a connected signer have started.
    pub has_takeover_checks: bool,
    /// Whether the connected signer has just said that it is restoring sectors, of which it may have the only copy.
    pub is_owner_restoring: bool,
    pub has_queried_owner: bool,
    /// Whether a report of the cache array's probe has followed that query.
    pub has_query_started: bool,
    pub standby: Option<Standby>,
    pub labels: LabelProgress,
    pub backup_state: Option<BackupState>,
}

impl AttachProgress {
    pub fn new(layout: &VolumeLayout, deadline: Timestamp) -> Self {
        Self {
            deadline,
            purpose: Purpose::Attach,
            condition: None,
            first_array: None,
            requested_epoch: None,
            has_takeover_checks: false,
            is_owner_restoring: false,
            has_queried_owner: false,
            has_query_started: false,
            standby: None,
            labels: LabelProgress::new(layout.line_count()),
            backup_state: None,
        }
    }
}

impl<C> VolumeState<C> {
    /// Whether operations on the sectors of `home` may run. Until `home` is attached, a predecessor
    /// can still change it.
    pub(super) fn is_home_ready(&self, home: usize) -> bool {
        self.is_ready() && self.arrays[home].is_attached
    }

    /// Whether the attach has ended and every label is read. An unread one could hide any sector's newest value.
    pub(super) fn is_ready(&self) -> bool {
        matches!(self.status, VolumeStatus::Serving { .. }) && self.attach.labels.unread_line_count == 0
    }

    pub(super) fn handle_attached(&mut self, array: usize, epoch: Epoch) {
        if mem::replace(&mut self.arrays[array].is_attached, true) {
            return;
        }
        self.arrays[array].inactive_lifecycle = None;
        self.wake_recovery_waiters(array);
        if Some(array) == self.attach.first_array {
            self.next_version.epoch = epoch;
            // With the decided epoch, never the home's own next one: a stale signer could
            // otherwise attach a home after its successor and write back an old value.
            for home in (0..self.layout.home_count()).filter(|&home| home != array) {
                self.arrays[home].silent_since = Some(self.now);
                let command = self.attach.condition.as_ref().map(|condition| condition.create_command(home));
                self.commands
                    .push_back((home, command.unwrap_or(ArrayCommand::Attach { epoch: Some(epoch) })));
            }
            if array == self.layout.cache_array() {
                self.commands.push_back((array, ArrayCommand::ScanLabels));
                self.update_backup_record(epoch);
            }
        }
        match self.status {
            VolumeStatus::Serving { .. } => self.open_home(array),
            _ => self.finish_attach_if_complete(),
        }
    }

    /// Whether waiting for `array` is futile: this signer can never use it again, or only after its activation.
    pub(super) fn is_permanently_unavailable(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        state.inactive_lifecycle.is_some() || state.unavailability.is_some_and(|cause| cause.is_lost())
    }

    /// A migration has no caller that could repeat its reads, so its timeout only bounds the time without progress.
    pub(super) fn extend_migration_deadline(&mut self) {
        if self.attach.condition.is_some() || self.attach.purpose == Purpose::Survey {
            self.attach.deadline =
                self.attach.deadline.max(self.now.saturating_add(self.config.attach_timeout));
        }
    }

    /// Whether the attach may end before its labels are read. The predecessor is fenced by then, and a new attach
    /// would start again with the first line.
    fn can_defer_labels(&self, cache: usize) -> bool {
        self.now >= self.attach.deadline
            && self.attach.condition.is_none()
            && self
                .attach
                .labels
                .label_time
                .is_some_and(|time| self.now < time + self.config.attach_timeout / 2)
            && self.arrays[cache].unavailability.is_none()
    }

    /// An array that must attach before the volume serves, and has not.
    fn find_blocking_array(&self) -> Option<usize> {
        match self.attach.first_array {
            None => self.find_unreachable_array(),
            Some(first) if !self.arrays[first].is_attached => Some(first),
            Some(first) if first != self.layout.cache_array() => self.find_unconfirmed_array(),
            Some(first) if self.attach.labels.unread_line_count > 0 && !self.can_defer_labels(first) => {
                Some(first)
            }
            Some(_) => self.find_unconfirmed_array(),
        }
    }

    pub(super) fn finish_attach_if_complete(&mut self) {
        if self.status == VolumeStatus::Attaching
            && self.attach.first_array.is_some()
            && self.find_blocking_array().is_none()
        {
            self.status = VolumeStatus::Serving { epoch: self.next_version.epoch };
            self.open_homes();
        }
    }

    pub(super) fn open_homes(&mut self) {
        if self.is_ready() {
            self.queue_found_lines();
            for home in 0..self.layout.home_count() {
                self.open_home(home);
            }
        }
    }

    fn open_home(&mut self, home: usize) {
        if self.is_home_ready(home) {
            for id in mem::take(&mut self.arrays[home].attach_waiters) {
                self.scheduler.wake(id);
            }
            self.retry_unproven_lines(home);
            self.resume_write_back(home);
        }
    }

    /// Operations that wait for a lost home to attach would otherwise wait for their timeouts.
    pub(super) fn fail_waiters_if_lost(&mut self, home: usize) {
        if self.is_permanently_unavailable(home) {
            for id in mem::take(&mut self.arrays[home].attach_waiters) {
                if self.scheduler.is_open(id) {
                    self.fail_operation(id, self.create_refusal(home));
                }
            }
        }
    }

    /// Returns the error of an operation that `array` cannot take.
    pub(super) fn create_refusal(&self, array: usize) -> VolumeError {
        match self.arrays[array].inactive_lifecycle {
            Some(lifecycle) => InvalidArgument::InactiveVolume { lifecycle }.into(),
            None => VolumeError::Unavailable(self.explain_unavailability(array)),
        }
    }

    /// Why `array` refuses operations: the cause that its writer reported, or else a missed attach.
    pub(super) fn explain_unavailability(&self, array: usize) -> UnavailableCause {
        self.find_objecting_owner(array)
            .or_else(|| self.get_reported_cause(array))
            .or_else(|| self.find_unreadable_line(array))
            .unwrap_or_else(|| self.describe_attach_timeout(array, self.config.attach_timeout))
    }

    pub(super) fn expire_attach(&mut self) {
        if self.status == VolumeStatus::Attaching && self.now >= self.attach.deadline {
            match self.find_blocking_array() {
                Some(array) => self.fail_volume(VolumeError::Unavailable(self.explain_unavailability(array))),
                None => self.finish_attach_if_complete(),
            }
        }
    }

    /// A request for ownership cannot be withdrawn. After any other error, the predecessor could not serve anyway.
    fn convert_attach_error(&self, error: VolumeError) -> VolumeError {
        // This error also tells a standby's caller that the first contact succeeded.
        let has_predecessor =
            self.attach.requested_epoch.is_some_and(|epoch| epoch > 1 || self.attach.standby.is_some());
        let claims_no_effect = match &error {
            VolumeError::Unavailable(cause) => !cause.is_lost(),
            VolumeError::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle }) => {
                !lifecycle.is_retired() && self.arrays.iter().any(|array| array.is_attached)
            }
            error => matches!(error, VolumeError::Corrupt(_)),
        };
        if self.status == VolumeStatus::Attaching && has_predecessor && claims_no_effect {
            return VolumeError::OutcomeUnknown(UnknownCause::FailedAttach(Box::new(error)));
        }
        error
    }

    pub(super) fn fail_open_operations(&mut self, error: &VolumeError) {
        for id in self.scheduler.list_oldest_first() {
            let is_sent = self.scheduler[id].is_sent;
            self.fail_operation(id, if is_sent { convert_error_after_send(error) } else { error.clone() });
        }
    }

    /// Fails every open and future operation, and wipes the sectors in memory, except those of `keep_fenced_values`.
    pub(super) fn fail_volume(&mut self, error: VolumeError) {
        self.finish_adoption();
        self.fail_open_operations(&error);
        self.fail_snapshots(&error);
        self.complete_lifecycle_call(Err(convert_error_after_send(&error)));
        // A retirement that this signer has not requested proves a successor too.
        let is_retired = matches!(error, VolumeError::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle }) if lifecycle.is_retired());
        let has_successor =
            matches!(error, VolumeError::Fenced { .. }) || (is_retired && self.lifecycle_change.is_none());
        // Until the target is active, it may lose its copy together with the source, as on shared hosts.
        let is_cutover = self.is_holding_calls() || error == InvalidArgument::UnfinishedCutover.into();
        if has_successor || is_cutover {
            self.keep_fenced_values();
        }
        self.status = VolumeStatus::Failed(self.convert_attach_error(error));
        self.arrays.fill_with(ArrayState::default);
        self.sectors.clear();
        self.lines = LinePool::new(&self.layout);
        self.eviction = Eviction::default();
        self.preload = Preload::default();
        self.bulk_reads.cancel_batches(BulkPurpose::Preload);
        self.scans = Default::default();
        self.line_copies = Default::default();
        // A writer would otherwise keep its plaintext, and repeat its request to attach until it fences the owner.
        let is_kept = |array| self.fenced_values.as_ref().is_some_and(|values| values.is_kept(array));
        self.commands.retain(|&(array, _)| is_kept(array));
        let stopped_arrays = (0..self.arrays.len()).filter(|&array| !is_kept(array));
        self.commands.extend(stopped_arrays.map(|array| (array, ArrayCommand::Stop)));
        (self.quorum_check, self.refusing_array_count, self.evicted_entry_count) = (None, 0, 0);
        self.is_confirmation_requested = false;
        self.expiry_deadline = None;
    }
}

fn convert_error_after_send(error: &VolumeError) -> VolumeError {
    match *error {
        VolumeError::Fenced { epoch } => VolumeError::OutcomeUnknown(UnknownCause::Fenced { epoch }),
        VolumeError::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle }) => {
            VolumeError::OutcomeUnknown(UnknownCause::InactiveVolume { lifecycle })
        }
        _ => error.clone(),
    }
}
