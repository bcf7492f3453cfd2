//! Attach, and its end: fencing.

use std::mem;

use super::array::ArrayState;
use super::bulk::BulkPurpose;
use super::header::{Header, decode_header};
use super::lines::LinePool;
use super::preload::Preload;
use super::sectors::EntryKey;
use super::standby::Standby;
use super::write_back::Eviction;
use super::{
    AttachCondition, Corruption, InvalidArgument, SectorContent, SectorValue, UnavailableCause, UnknownCause,
    VolumeError, VolumeLayout, VolumeState, VolumeStatus, VolumeVersion,
};
use crate::{ArrayCommand, Cap, Epoch, ReadError, SectorIndex, StoredValue, Timestamp};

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
    pub standby: Option<Standby>,
    /// The lines that hold a sector, until the last label is read.
    found_lines: Vec<(VolumeVersion, EntryKey)>,
    next_line: u32,
    unread_line_count: u32,
    /// When the last label arrived.
    label_time: Option<Timestamp>,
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
            standby: None,
            found_lines: Vec::new(),
            next_line: 0,
            label_time: None,
            unread_line_count: layout.line_count(),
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
        matches!(self.status, VolumeStatus::Serving { .. }) && self.attach.unread_line_count == 0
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
                let max_count = self.config.max_open_line_reads;
                for _ in 0..Cap::OpenLineReads.truncate(self.attach.unread_line_count, max_count).max(1) {
                    self.read_next_label(array);
                }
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

    fn read_next_label(&mut self, cache: usize) {
        let line = self.attach.next_line;
        if line < self.layout.line_count() {
            self.attach.next_line += 1;
            self.commands.push_back((
                cache,
                ArrayCommand::ReadLabel { token: line.into(), sector: SectorIndex(line) },
            ));
        }
    }

    pub(super) fn handle_label_read(
        &mut self,
        cache: usize,
        token: u64,
        result: Result<StoredValue, ReadError>,
    ) {
        // The array's read timeout is fixed, and the attach and each operation have their own.
        if matches!(result, Err(ReadError::Unavailable(cause)) if !cause.is_lost()) {
            let sector = SectorIndex(token as u32);
            return self.commands.push_back((cache, ArrayCommand::ReadLabel { token, sector }));
        }
        // An unreadable label could hide the newest value of any sector, so it is never skipped.
        if let Err(error) = self.add_line(cache, SectorIndex(token as u32), result) {
            return self.fail_volume(error);
        }
        self.attach.unread_line_count -= 1;
        self.attach.label_time = Some(self.now);
        self.extend_migration_deadline();
        self.read_next_label(cache);
        match self.status {
            VolumeStatus::Serving { .. } => self.open_homes(),
            _ => self.finish_attach_if_complete(),
        }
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
            && self.attach.label_time.is_some_and(|time| self.now < time + self.config.attach_timeout / 2)
            && self.arrays[cache].unavailability.is_none()
    }

    fn add_line(
        &mut self,
        cache: usize,
        line: SectorIndex,
        result: Result<StoredValue, ReadError>,
    ) -> Result<(), VolumeError> {
        let stored = result.map_err(|error| self.convert_read_error(cache, line, error))?;
        let (header, body) = match stored {
            StoredValue::Written(plaintext) => (plaintext.header, Some(plaintext.body)),
            StoredValue::Label(header) => (header, None),
            StoredValue::Header(_) => unreachable!("an attach submits no ReadHeader"),
            StoredValue::Unwritten | StoredValue::Discarded => {
                self.lines.free_lines.push(line);
                return Ok(());
            }
        };
        let invalid_header =
            Corruption::InvalidHeader { array: self.layout.get_array_name(cache), index: line.0 };
        let (Header { sector, version, content, .. }, location) = decode_header(header, self.next_version)
            .and_then(|header| {
                self.layout.locate_sector(header.sector.into()).map(|location| (header, location))
            })
            .ok_or(VolumeError::Corrupt(invalid_header))?;
        let key = self.sectors.pin_sector(sector, location);
        if self.sectors[key].line.is_some() {
            return Err(VolumeError::Corrupt(Corruption::DuplicateLine { sector: sector.into() }));
        }
        self.assign_line(key, line);
        // The predecessor may have crashed before the home had the tombstone.
        self.sectors[key].is_write_through = content.is_some();
        self.attach.found_lines.push((version, key));
        if let Some(content) =
            content.or(body.map(SectorContent::Written)).filter(|content| *content != SectorContent::Lost)
        {
            self.set_loaded_value(key, SectorValue { version, content });
        }
        self.sectors.unpin(key);
        Ok(())
    }

    /// An array that must attach before the volume serves, and has not.
    fn find_blocking_array(&self) -> Option<usize> {
        match self.attach.first_array {
            None => self.find_unreachable_array(),
            Some(first) if !self.arrays[first].is_attached => Some(first),
            Some(first) if first != self.layout.cache_array() => self.find_unconfirmed_array(),
            Some(first) if self.attach.unread_line_count > 0 && !self.can_defer_labels(first) => Some(first),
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

    fn open_homes(&mut self) {
        if self.is_ready() {
            self.queue_found_lines();
            for home in 0..self.layout.home_count() {
                self.open_home(home);
            }
        }
    }

    /// Queues the lines for write-back and for the background load. The queue is fastest in ascending order.
    fn queue_found_lines(&mut self) {
        let mut lines = mem::take(&mut self.attach.found_lines);
        lines.sort_unstable_by_key(|&(version, key)| {
            u128::from(version.epoch) << 96 | u128::from(version.counter) << 32 | u128::from(key)
        });
        for (version, key) in lines {
            self.queue_write_back(key, version);
            if self.sectors[key].value.is_none() {
                self.preload.add_line(self.sectors[key].sector);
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
        self.get_reported_cause(array)
            .or_else(|| self.find_unreadable_line(array))
            .or_else(|| self.find_restoring_owner(array))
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
        let has_predecessor = self.attach.requested_epoch.is_some_and(|epoch| epoch > 1);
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

    /// Fails every open and future operation, and wipes every sector in memory.
    pub(super) fn fail_volume(&mut self, error: VolumeError) {
        self.fail_open_operations(&error);
        self.fail_snapshots(&error);
        self.complete_lifecycle_call(Err(convert_error_after_send(&error)));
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
        self.commands = (0..self.arrays.len()).map(|array| (array, ArrayCommand::Stop)).collect();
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
