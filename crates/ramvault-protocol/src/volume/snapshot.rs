//! Snapshots: their commands, their start, and the old values that they keep (`journal/snapshots.md`).
//!
//! A sector is **pending** in a snapshot until its value at the snapshot's version has entered the snapshot's `items`.
//! No write of a pending sector is sent, so a pending sector's current value is the snapshot's.

use std::collections::{BTreeSet, VecDeque};

use super::bulk::BulkPurpose;
use super::change_log::ChangeLog;
use super::location_set::LocationSet;
use super::sectors::{EntryKey, WritePosition};
use super::snapshot_scan::ScanProgress;
use super::{
    HomeLocation, InvalidArgument, OperationId, Outcome, Overload, SectorContent, SectorValue, VolumeError,
    VolumeState, VolumeStatus, VolumeVersion,
};
use crate::Timestamp;

/// The most snapshots that a volume has open.
pub const MAX_SNAPSHOTS: usize = 4;
/// The most items in one `Outcome::ScanBatch`, and the most that one step wipes. It bounds the delay of other calls.
pub const MAX_SCAN_BATCH_ITEMS: usize = 256;

/// The caller chooses it, and never uses one twice.
pub type SnapshotId = u64;

/// At most one `Start` or `ReadBatch` of a snapshot may be open.
#[derive(Clone, Debug)]
pub enum SnapshotCommand {
    /// Completes with `Outcome::Snapshot` once every earlier write has committed and the ownership is confirmed.
    Start,
    /// Like `Start`, but an erasure leaves its values. A backup without one would lose a sector that was only overwritten.
    StartBackup,
    /// Like `StartBackup`, but a home that is reported unavailable delays nothing, and its sectors can be `Missing`. Their
    /// versions may be below the snapshot's, so the caller must pass them to its next `SelectChanges`.
    /// A sector with an open write can have a second item, with its last committed value.
    StartPartial,
    /// Restricts the scan to the sectors whose version is at least `since`, and `extra_sectors`. It must precede the
    /// first `ReadBatch`. Completes with `Outcome::Unchanged`.
    SelectChanges { since: VolumeVersion, extra_sectors: Vec<u64> },
    /// Completes with `Outcome::ScanBatch`. It may be repeated after `Unavailable`.
    ReadBatch,
    /// Must follow every `Start`, also one that failed or is open. Completes with `Outcome::Unchanged`.
    Release,
}

/// One sector of a snapshot. `V` is the type of a value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanItem<V = SectorValue> {
    /// The sector's index.
    pub sector: u64,
    /// What the sector held at the snapshot's version.
    pub value: ScanValue<V>,
}

/// What a snapshot knows of one sector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScanValue<V = SectorValue> {
    /// Data, a tombstone or an unwritten sector, with its version.
    Stored(V),
    /// The volume has lost the sector. It has the version of the lost write, if that is known.
    Lost(Option<VolumeVersion>),
    /// The sector's home did not answer. Unless the snapshot is partial, a write has replaced the value since.
    Missing,
    /// `wait_erased` has wiped the value.
    Erased,
}

impl<V> ScanItem<V> {
    /// Converts a stored value with `convert`.
    pub fn map_value<W>(self, convert: impl FnOnce(V) -> W) -> ScanItem<W> {
        let value = match self.value {
            ScanValue::Stored(value) => ScanValue::Stored(convert(value)),
            ScanValue::Lost(version) => ScanValue::Lost(version),
            ScanValue::Missing => ScanValue::Missing,
            ScanValue::Erased => ScanValue::Erased,
        };
        ScanItem { sector: self.sector, value }
    }
}

impl From<SectorValue> for ScanValue {
    fn from(value: SectorValue) -> Self {
        match value.content {
            SectorContent::Lost => {
                Self::Lost(Some(value.version).filter(|&lost| lost != VolumeVersion::UNWRITTEN))
            }
            _ => Self::Stored(value),
        }
    }
}

pub(super) enum Phase {
    /// The labels are not read, so the snapshot has no version yet.
    Attaching,
    Confirming {
        writes: Vec<WritePosition>,
        confirmation_token: u64,
    },
    Open,
    /// Its items are being wiped.
    Failed(VolumeError),
    /// It is removed once its items are wiped.
    Released,
}

pub(super) struct Snapshot<C> {
    pub id: SnapshotId,
    pub phase: Phase,
    pub is_partial: bool,
    is_backup: bool,
    pub version: VolumeVersion,
    pub pending: LocationSet,
    /// The values that the caller has yet to get.
    pub items: VecDeque<ScanItem>,
    pub scan: ScanProgress,
    /// The open `Start` or `ReadBatch`, and its deadline.
    pub caller: Option<(C, Timestamp)>,
}

impl<C> Snapshot<C> {
    pub fn is_pending(&self, location: HomeLocation) -> bool {
        matches!(self.phase, Phase::Confirming { .. } | Phase::Open) && self.pending.contains(location)
    }

    fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Failed(_) | Phase::Released)
    }

    /// Ignores a sector that is not pending, whose `value` may be newer than the snapshot.
    pub fn add_item(&mut self, sector: u32, location: HomeLocation, value: ScanValue) {
        if self.is_pending(location) {
            self.pending.remove(location);
            let item = ScanItem { sector: sector.into(), value };
            self.items.extend(self.scan.is_selected(&item).then_some(item));
        }
    }
}

pub(super) struct Snapshots<C> {
    pub open: Vec<Snapshot<C>>,
    pub changes: ChangeLog,
    /// When each write stops waiting for the old value of an entry.
    pub load_deadlines: BTreeSet<(Timestamp, OperationId, EntryKey)>,
}

impl<C> Default for Snapshots<C> {
    fn default() -> Self {
        Self { open: Vec::new(), changes: ChangeLog::default(), load_deadlines: BTreeSet::new() }
    }
}

impl<C> Snapshots<C> {
    pub fn find_index(&self, id: SnapshotId) -> Option<usize> {
        self.open.iter().position(|snapshot| snapshot.id == id)
    }

    pub fn is_wiped(&self) -> bool {
        self.open.iter().all(|snapshot| !snapshot.has_ended() || snapshot.items.is_empty())
    }

    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let call_deadlines = self.open.iter().filter_map(|snapshot| Some(snapshot.caller.as_ref()?.1));
        let load_deadline = self.load_deadlines.first().map(|&(deadline, ..)| deadline);
        call_deadlines.chain(load_deadline).chain((!self.is_wiped()).then_some(now)).min()
    }

    /// Wipes each kept body of `sector` that is older than `version`, except a backup's.
    pub fn erase_values(&mut self, sector: u32, version: VolumeVersion) {
        let snapshots = self.open.iter_mut().filter(|snapshot| !snapshot.is_backup || snapshot.has_ended());
        for item in snapshots.flat_map(|snapshot| &mut snapshot.items) {
            if item.sector == u64::from(sector)
                && let ScanValue::Stored(value) = &item.value
                && value.version < version
                && value.content.get_body().is_some()
            {
                item.value = ScanValue::Erased;
            }
        }
    }
}

impl<C> VolumeState<C> {
    pub(super) fn run_snapshot_command(&mut self, id: SnapshotId, command: SnapshotCommand, context: C) {
        let result = match command {
            SnapshotCommand::Start | SnapshotCommand::StartBackup | SnapshotCommand::StartPartial => {
                self.add_snapshot(id, &command).map(Some)
            }
            SnapshotCommand::ReadBatch => self.find_idle_snapshot(id).map(Some),
            SnapshotCommand::SelectChanges { since, extra_sectors } => {
                let index = self.find_idle_snapshot(id);
                index.and_then(|index| self.select_changes(index, since, &extra_sectors)).map(|()| None)
            }
            SnapshotCommand::Release => {
                if let Some(index) = self.snapshots.find_index(id) {
                    self.fail_snapshot(index, InvalidArgument::ClosedSnapshot.into());
                    self.snapshots.open[index].phase = Phase::Released;
                }
                Ok(None)
            }
        };
        match result {
            Ok(Some(index)) => {
                let deadline = self.now.saturating_add(self.config.operation_timeout);
                self.snapshots.open[index].caller = Some((context, deadline));
            }
            result => self.push_completion(context, result.map(|_| Outcome::Unchanged)),
        }
        self.continue_snapshots();
    }

    fn add_snapshot(&mut self, id: SnapshotId, command: &SnapshotCommand) -> Result<usize, VolumeError> {
        if let VolumeStatus::Failed(error) = &self.status {
            return Err(error.clone());
        }
        self.check_not_retiring()?;
        let snapshots = &mut self.snapshots.open;
        if snapshots.iter().filter(|snapshot| !matches!(snapshot.phase, Phase::Released)).count()
            >= MAX_SNAPSHOTS
        {
            return Err(VolumeError::Overloaded(Overload::Snapshots { limit: MAX_SNAPSHOTS }));
        }
        snapshots.push(Snapshot {
            id,
            phase: Phase::Attaching,
            is_partial: matches!(command, SnapshotCommand::StartPartial),
            is_backup: !matches!(command, SnapshotCommand::Start),
            version: VolumeVersion::UNWRITTEN,
            pending: LocationSet::new_full(&self.layout),
            items: VecDeque::new(),
            scan: ScanProgress::new(&self.layout),
            caller: None,
        });
        Ok(snapshots.len() - 1)
    }

    fn find_idle_snapshot(&self, id: SnapshotId) -> Result<usize, VolumeError> {
        let index = self.snapshots.find_index(id).ok_or(InvalidArgument::ClosedSnapshot)?;
        match &self.snapshots.open[index] {
            Snapshot { phase: Phase::Open, caller: None, .. } => Ok(index),
            Snapshot { phase: Phase::Failed(error), .. } => Err(error.clone()),
            _ => Err(InvalidArgument::ClosedSnapshot.into()),
        }
    }

    /// Runs after each event.
    pub(super) fn continue_snapshots(&mut self) {
        if self.snapshots.open.is_empty() {
            return;
        }
        for index in 0..self.snapshots.open.len() {
            let snapshot = &self.snapshots.open[index];
            let outcome = match &snapshot.phase {
                Phase::Attaching if self.is_ready() => {
                    self.assign_snapshot_version(index);
                    None
                }
                Phase::Confirming { writes, confirmation_token }
                    if writes.iter().all(|&write| self.is_committed(write))
                        && self.is_ownership_confirmed(*confirmation_token) =>
                {
                    let version = snapshot.version;
                    self.snapshots.open[index].phase = Phase::Open;
                    Some(Outcome::Snapshot(version))
                }
                Phase::Open if snapshot.caller.is_some() => self.read_scan_batch(index),
                _ => None,
            };
            outcome.into_iter().for_each(|outcome| self.complete_snapshot_call(index, Ok(outcome)));
        }
        self.snapshots
            .open
            .retain(|snapshot| !matches!(snapshot.phase, Phase::Released) || !snapshot.items.is_empty());
    }

    /// A batch has one version, so `next_version` splits none.
    fn assign_snapshot_version(&mut self, index: usize) {
        let cache = self.layout.cache_array();
        let mut writes =
            vec![WritePosition { array: cache, token: self.arrays[cache].commits.get_last_token() }];
        let mut missing_entries = Vec::new();
        for (home, state) in self.arrays[..cache].iter().enumerate() {
            // A lost home commits nothing more. On any other, the write can still commit below the snapshot's version.
            if state.is_refusing && (self.snapshots.open[index].is_partial || self.is_lost(home)) {
                let value = if self.is_lost(home) { ScanValue::Lost(None) } else { ScanValue::Missing };
                missing_entries.extend(
                    state
                        .iter_direct_writes()
                        .map(|(key, _, previous)| (key, value.clone(), previous.cloned())),
                );
            } else {
                writes.extend(
                    state
                        .iter_direct_writes()
                        .last()
                        .map(|(_, token, _)| WritePosition { array: home, token }),
                );
            }
        }
        let confirmation_token = self.request_ownership_check(self.now);
        self.snapshots.changes.start_interval(&self.layout, self.next_version);
        let snapshot = &mut self.snapshots.open[index];
        (snapshot.version, snapshot.phase) =
            (self.next_version, Phase::Confirming { writes, confirmation_token });
        for (key, value, previous) in missing_entries {
            let (sector, location) = (self.sectors[key].sector, self.sectors[key].location);
            // Only a sector's first open write has replaced a committed value.
            let committed = previous.filter(|_| snapshot.is_partial && snapshot.is_pending(location));
            snapshot.add_item(sector, location, value);
            if let Some(value @ ScanValue::Stored(_)) = committed.map(ScanValue::from) {
                snapshot.items.push_back(ScanItem { sector: sector.into(), value });
            }
        }
    }

    /// Call before a caller's write replaces the value of `key`.
    pub(super) fn keep_old_value(&mut self, key: EntryKey) {
        let location = self.sectors[key].location;
        for index in 0..self.snapshots.open.len() {
            let (snapshot, limit) = (&mut self.snapshots.open[index], self.config.max_snapshot_sectors);
            if !snapshot.is_pending(location) {
                continue;
            }
            let entry = &self.sectors[key];
            snapshot.add_item(
                entry.sector,
                location,
                entry.value.clone().map_or(ScanValue::Missing, ScanValue::from),
            );
            if snapshot.items.len() > limit {
                self.fail_snapshot(index, VolumeError::Overloaded(Overload::SnapshotMemory { limit }));
            }
        }
    }

    fn complete_snapshot_call(&mut self, index: usize, result: Result<Outcome, VolumeError>) {
        if let Some((context, _)) = self.snapshots.open[index].caller.take() {
            self.push_completion(context, result);
        }
    }

    fn fail_snapshot(&mut self, index: usize, error: VolumeError) {
        if !self.snapshots.open[index].has_ended() {
            self.complete_snapshot_call(index, Err(error.clone()));
            self.bulk_reads.cancel_batches(BulkPurpose::Snapshot(self.snapshots.open[index].id));
            self.snapshots.open[index].phase = Phase::Failed(error);
        }
    }

    /// Ends every snapshot, and answers their open calls.
    pub fn close_snapshots(&mut self) {
        self.fail_snapshots(&InvalidArgument::ClosedSnapshot.into());
    }

    pub(super) fn fail_snapshots(&mut self, error: &VolumeError) {
        (0..self.snapshots.open.len()).for_each(|index| self.fail_snapshot(index, error.clone()));
    }

    /// Expires calls, and wipes the next items of the snapshots that have ended.
    pub(super) fn handle_snapshot_timeout(&mut self) {
        self.expire_old_value_loads();
        for index in 0..self.snapshots.open.len() {
            let snapshot = &mut self.snapshots.open[index];
            if snapshot.has_ended() {
                for item in snapshot.items.drain(..snapshot.items.len().min(MAX_SCAN_BATCH_ITEMS)) {
                    if let ScanValue::Stored(value) = item.value {
                        self.sectors.release_value(Some(value));
                    }
                }
            } else if snapshot.caller.as_ref().is_some_and(|&(_, deadline)| deadline <= self.now) {
                let error = self.explain_snapshot_timeout(index);
                match self.snapshots.open[index].phase {
                    Phase::Open => self.complete_snapshot_call(index, Err(error)),
                    _ => self.fail_snapshot(index, error),
                }
            }
        }
    }

    fn explain_snapshot_timeout(&self, index: usize) -> VolumeError {
        let (snapshot, cache) = (&self.snapshots.open[index], self.layout.cache_array());
        let array = match &snapshot.phase {
            _ if self.arrays[cache].unavailability.is_some() => None,
            Phase::Confirming { writes, .. } => {
                writes.iter().find(|&&write| !self.is_committed(write)).map(|write| write.array)
            }
            Phase::Open => snapshot.scan.find_unfinished_home(),
            _ => None,
        };
        let array = array.unwrap_or(cache);
        VolumeError::Unavailable(
            self.get_reported_cause(array).unwrap_or_else(|| self.describe_timeout(array)),
        )
    }
}
