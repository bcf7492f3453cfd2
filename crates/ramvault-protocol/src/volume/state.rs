//! The volume's inputs and outputs, and the loop that runs operations.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ramvault_codec::SecretBytes;
use serde::{Deserialize, Serialize};

use super::array::ArrayState;
use super::attach::{AttachProgress, Purpose};
use super::bulk::BulkReads;
use super::copy_targets::CopyTargetRecord;
use super::delay_estimate::DelayMeter;
use super::export::Export;
use super::fenced_values::FencedValues;
use super::header::Header;
use super::header_scan::HeaderScans;
use super::lifecycle::LifecycleChange;
use super::lines::LinePool;
use super::majority_seal::LineCopies;
use super::migrated_values::MigratedValues;
use super::offer::OfferRead;
use super::only_copy::QuorumCheck;
use super::pool::Pool;
use super::prefetch::PREFETCH_DISTANCE;
use super::preload::Preload;
use super::scheduler::{OpenOperation, Scheduler, Step, is_later_generation};
use super::sectors::{EntryKey, SectorTable};
use super::snapshot::Snapshots;
use super::update_many::DecisionBudget;
use super::write_back::Eviction;
use super::write_window::WriteWindow;
use super::{
    ArraySurvey, Body, Completion, HomeLocation, OperationId, Outcome, ProbeReport, SnapshotId,
    UnavailableCause, VolumeConfig, VolumeError, VolumeLayout, VolumeVersion,
};
use crate::sector_set::SectorSet;
use crate::{ArrayCommand, ArrayEvent, Epoch, ReadError, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VolumeStatus {
    /// Operations wait.
    Attaching,
    /// The end of [`VolumeState::new_probe`].
    Probed(ProbeReport),
    /// The end of [`VolumeState::new_survey`], with one result per array.
    Surveyed(Vec<Result<ArraySurvey, UnavailableCause>>),
    /// Some homes may still be attaching, or labels unread. Operations that need them wait.
    Serving { epoch: Epoch },
    /// Permanent: the writer is fenced, or its attach failed. Every operation fails with this error.
    Failed(VolumeError),
}

/// Totals since attach. Writes, write-backs, releases and reads count sectors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeCounters {
    pub cache_write_count: u64,
    pub direct_write_count: u64,
    pub write_back_count: u64,
    pub release_count: u64,
    /// Values that were sent again under their version, to protect or restore them or to add their header.
    pub rewrite_count: u64,
    /// Reads sent to a home.
    pub home_read_count: u64,
    /// Reads and updates whose sector was in memory when they were submitted.
    pub memory_read_count: u64,
    pub confirmation_count: u64,
    pub conflict_count: u64,
    pub overload_count: u64,
    pub timeout_count: u64,
}

/// A volume's writer, without I/O.
///
/// After any call that takes `now`, drain `poll_command` and `poll_completion`, and read
/// `poll_timeout` again. Each array's commands must reach its `ArrayWriter` in order.
///
/// `C` is the caller's context for an operation, such as a channel. Each context comes back in
/// exactly one `Completion`, also for a refusal, unless `cancel_update` drops it.
pub struct VolumeState<C> {
    pub(super) layout: VolumeLayout,
    pub(super) config: VolumeConfig,
    pub(super) status: VolumeStatus,
    pub(super) now: Timestamp,
    /// The version of the next write. Its epoch is set when the first array attaches.
    pub(super) next_version: VolumeVersion,
    pub(super) attach: AttachProgress,
    pub(super) lifecycle_change: Option<LifecycleChange<C>>,
    pub(super) export: Option<Box<Export>>,
    pub(super) copy_targets: Arc<CopyTargetRecord>,
    /// Replaces `config` when a migration activates the volume.
    pub(super) serving_config: Option<VolumeConfig>,
    pub(super) arrays: Vec<ArrayState>,
    pub(super) sectors: SectorTable,
    pub(super) lines: LinePool,
    pub(super) eviction: Eviction,
    pub(super) preload: Preload,
    pub(super) bulk_reads: BulkReads,
    pub(super) scans: HeaderScans,
    pub(super) line_copies: LineCopies,
    pub(super) quorum_check: Option<QuorumCheck>,
    /// The arrays with `is_refusing`.
    pub(super) refusing_array_count: usize,
    /// The sum over the homes' `evicted_entries`.
    pub(super) evicted_entry_count: usize,
    pub(super) fenced_values: Option<Box<FencedValues>>,
    /// The values of an online migration's source that are yet to enter `sectors`.
    pub(super) migrated_values: Option<Box<MigratedValues>>,
    /// For each load that waits for a copy of a lost body, that body's header.
    pub(super) lost_headers: BTreeMap<EntryKey, Header>,
    pub(super) snapshots: Snapshots<C>,
    pub(super) snapshot_header_reads: Pool<(SnapshotId, HomeLocation)>,
    pub(super) offer_reads: Pool<OfferRead>,
    /// The operation and the sector of each open header read of a listing.
    pub(super) listing_reads: Pool<(OperationId, u64)>,
    pub(super) scheduler: Scheduler<C>,
    pub(super) delay_meter: DelayMeter,
    /// The highest `OperationId::generation` of a success.
    pub(super) newest_success_generation: u32,
    /// The errors of the updates that failed while their functions ran, at most `max_open_operations`.
    pub(super) update_errors: BTreeMap<OperationId, VolumeError>,
    /// Whether an operation needs a confirmation that has not been sent.
    pub(super) is_confirmation_requested: bool,
    /// The loads that operations have started. The background load and eviction have their own limits.
    pub(super) open_load_count: usize,
    /// The sectors that read as `Corrupt`. Their next write goes to the home at once, which ends its damage.
    pub(super) corrupt_sectors: SectorSet,
    /// The sum of the open operations' `write_count`.
    pub(super) awaited_write_count: usize,
    pub(super) write_window: WriteWindow,
    /// The open operations with `is_direct`.
    pub(super) direct_operation_count: usize,
    /// When to look for expired operations next.
    pub(super) expiry_deadline: Option<Timestamp>,
    /// When to fail the operations that lock sectors of one home while another has not attached.
    pub(super) attach_lock_deadline: Option<Timestamp>,
    /// When to look next for operations that a silent home keeps ahead of others in a lock queue.
    pub(super) lock_scan_time: Option<Timestamp>,
    /// The weight that was admitted since the last check of the paused writes.
    pub(super) unchecked_weight: usize,
    pub(super) decision_budget: DecisionBudget,
    /// New operations that are queued for a lock whose owner waits for the recovery of an array that they do not need.
    pub(super) delayed_operations: Vec<OperationId>,
    /// When to refuse the next operation that waits for an unavailable array.
    pub(super) recovery_deadline: Option<Timestamp>,
    pub(super) zero_body: Body,
    pub(super) commands: VecDeque<(usize, ArrayCommand)>,
    pub(super) completions: VecDeque<Completion<C>>,
    pub(super) counters: VolumeCounters,
}

impl<C> VolumeState<C> {
    /// Starts the attach.
    pub fn new(layout: VolumeLayout, config: VolumeConfig, now: Timestamp) -> Self {
        Self {
            status: VolumeStatus::Attaching,
            now,
            next_version: VolumeVersion { epoch: 0, counter: layout.get_first_counter() },
            attach: AttachProgress::new(&layout, now.saturating_add(config.attach_timeout)),
            lifecycle_change: None,
            export: None,
            copy_targets: Arc::default(),
            serving_config: None,
            arrays: (0..layout.array_count()).map(|_| ArrayState::default()).collect(),
            sectors: SectorTable::new(&layout, &config),
            lines: LinePool::new(&layout),
            eviction: Eviction::default(),
            preload: Preload::new(&layout, &config),
            bulk_reads: BulkReads::new(config.limits.preload_sectors),
            scans: HeaderScans::default(),
            line_copies: LineCopies::default(),
            quorum_check: None,
            refusing_array_count: 0,
            evicted_entry_count: 0,
            fenced_values: None,
            migrated_values: None,
            lost_headers: BTreeMap::new(),
            snapshots: Snapshots::default(),
            snapshot_header_reads: Pool::with_capacity(0),
            offer_reads: Pool::with_capacity(0),
            listing_reads: Pool::with_capacity(0),
            scheduler: Scheduler::new(),
            delay_meter: DelayMeter::default(),
            newest_success_generation: 0,
            update_errors: BTreeMap::new(),
            is_confirmation_requested: false,
            open_load_count: 0,
            corrupt_sectors: SectorSet::default(),
            awaited_write_count: 0,
            write_window: WriteWindow::default(),
            direct_operation_count: 0,
            expiry_deadline: None,
            attach_lock_deadline: None,
            lock_scan_time: None,
            unchecked_weight: 0,
            decision_budget: DecisionBudget::default(),
            delayed_operations: Vec::new(),
            recovery_deadline: None,
            zero_body: Arc::new(SecretBytes::zeroed(layout.body_bytes()).into()),
            commands: (0..layout.array_count()).rev().map(|array| (array, ArrayCommand::Probe)).collect(),
            completions: VecDeque::new(),
            counters: VolumeCounters::default(),
            layout,
            config,
        }
    }

    /// Runs only the check that precedes an attach, and so fences nobody.
    pub fn new_probe(layout: VolumeLayout, config: VolumeConfig, now: Timestamp) -> Self {
        let config = VolumeConfig { read_cache_sectors: 0, keep_volume_in_memory: false, ..config };
        let mut state = Self::new(layout, config, now);
        state.attach.purpose = Purpose::Probe;
        state
    }

    pub fn get_status(&self) -> &VolumeStatus {
        &self.status
    }

    pub fn get_layout(&self) -> &VolumeLayout {
        &self.layout
    }

    pub fn get_config(&self) -> &VolumeConfig {
        &self.config
    }

    pub fn get_counters(&self) -> VolumeCounters {
        self.counters
    }

    /// The number of lines whose value is newer than the home's copy, or is not known to equal it.
    pub fn get_dirty_count(&self) -> usize {
        self.lines.dirty_count
    }

    pub fn get_open_operation_count(&self) -> usize {
        self.scheduler.get_open_count() + usize::from(self.get_lifecycle_deadline().is_some())
    }

    /// Like `get_open_operation_count`, with each operation's [`compute_call_weight`](super::compute_call_weight).
    pub fn get_open_weight(&self) -> usize {
        self.scheduler.get_open_weight() + usize::from(self.get_lifecycle_deadline().is_some())
    }

    /// The number of sectors in memory, for any reason.
    pub fn get_resident_count(&self) -> usize {
        self.sectors.get_sector_count()
    }

    /// Whether there is no open operation, no uncommitted write and nothing to restore.
    pub fn is_idle(&self) -> bool {
        self.scheduler.get_open_count() == 0
            && self.get_unrestored_count() == 0
            && self.arrays.iter().all(|array| array.get_open_write_count() == 0)
    }

    /// Whether a write of `sector` has been sent and not committed. Reads of it wait for that commit.
    pub fn has_uncommitted_write(&self, sector: u32) -> bool {
        self.sectors.find_key(sector).is_some_and(|key| !self.is_committed(self.sectors[key].last_write))
    }

    /// Takes an event from the `ArrayWriter` of `array`, an index as in `VolumeLayout`.
    pub fn handle_event(&mut self, now: Timestamp, array: usize, event: ArrayEvent) {
        if matches!(self.status, VolumeStatus::Failed(_)) {
            return self.handle_fenced_event(array, event);
        }
        self.advance_clock(now);
        let is_answer = match &event {
            ArrayEvent::Read { result, .. } => !matches!(result, Err(ReadError::Unavailable(_))),
            ArrayEvent::BulkRead { results, .. } => {
                results.iter().any(|(_, result)| !matches!(result, Err(ReadError::Unavailable(_))))
            }
            ArrayEvent::Labels { labels, .. } => !labels.contains(&crate::Label::Unknown),
            event => matches!(event, ArrayEvent::Attached { .. } | ArrayEvent::Acknowledged { .. }),
        };
        let is_commit = matches!(event, ArrayEvent::Acknowledged { .. });
        match event {
            ArrayEvent::Probed(probe) => self.handle_probe(array, probe),
            ArrayEvent::OwnerQuery { slot, query } => self.answer_standby(array, slot, query),
            ArrayEvent::OwnerReport { unavailable_arrays } => self.handle_owner_report(&unavailable_arrays),
            ArrayEvent::LifecycleChanged => self.handle_lifecycle_changed(array),
            ArrayEvent::WrongLifecycle(lifecycle) => self.handle_inactive_array(array, lifecycle),
            ArrayEvent::BackupRecord(record) => self.handle_backup_record(&record),
            ArrayEvent::CopyTargetRecord(record) => self.handle_copy_target_record(record),
            ArrayEvent::Attached { epoch } => self.handle_attached(array, epoch),
            ArrayEvent::EarlierMajoritySeal => self.start_repair_scan(array),
            ArrayEvent::AwaitingRestore => {
                self.arrays[array].recovery.has_awaited_restore = true;
                self.wake_recovery_waiters(array);
            }
            ArrayEvent::MajoritySealed { last_kept_token } => {
                self.handle_majority_seal(array, last_kept_token)
            }
            ArrayEvent::Committed { .. } => {}
            ArrayEvent::Fenced { epoch } => {
                self.fail_volume(VolumeError::Fenced { epoch });
                self.handle_fenced_event(array, ArrayEvent::Fenced { epoch });
            }
            ArrayEvent::Acknowledged { token } => self.handle_commit(array, token),
            ArrayEvent::Confirmed { token } => {
                self.arrays[array].confirmations.advance_to(token, &mut self.scheduler);
                self.arrays[array].restart_read_silence(self.now);
                self.release_evicted_entries(array);
            }
            ArrayEvent::Stable { token } => {
                self.arrays[array].stable_waits.advance_to(token, &mut self.scheduler)
            }
            // Nothing else is read until every label is.
            ArrayEvent::Read { token, result } if !self.is_ready() => {
                self.handle_label_read(token, result);
            }
            ArrayEvent::Labels { first_sector, labels } => self.handle_labels(first_sector, &labels),
            ArrayEvent::Read { token, result } => self.handle_read_result(array, token, result),
            ArrayEvent::BulkRead { token, results } => self.handle_bulk_results(token, results),
            ArrayEvent::Members(members) => self.handle_members(array, members),
            ArrayEvent::Availability(availability) => {
                let state = &mut self.arrays[array];
                let was_refusing = state.is_refusing;
                state.is_refusing = state.is_attached && availability.is_err();
                self.refusing_array_count += usize::from(state.is_refusing);
                self.refusing_array_count -= usize::from(was_refusing);
                state.unavailability = availability.err();
                state.restart_silence(self.now);
                if state.is_refusing != was_refusing {
                    self.handle_quorum_change(array);
                }
                self.release_evicted_entries(array);
                self.retry_unproven_lines(array);
                self.wake_recovery_waiters(array);
                self.resume_write_back(array);
                self.fail_waiters_if_lost(array);
                self.fail_lock_holders_if_unavailable(array);
                self.finish_probe_if_complete();
                self.finish_attach_if_complete();
            }
        }
        if is_answer {
            self.arrays[array].restart_silence(self.now);
            self.arrays[array].answer_generation = self.scheduler.get_generation();
        }
        self.finish_survey_if_complete();
        if is_commit {
            self.resume_window_waiters(array);
        }
        self.run_woken_operations();
    }

    pub fn poll_command(&mut self) -> Option<(usize, ArrayCommand)> {
        self.wake_line_waiters();
        self.commands.pop_front().or_else(|| self.poll_confirmation())
    }

    pub fn poll_completion(&mut self) -> Option<Completion<C>> {
        self.wake_line_waiters();
        self.completions.pop_front()
    }

    /// Moves bodies that the volume no longer needs to `output`, so that the caller can drop, and
    /// so wipe, them in one pass. Without this call the volume wipes them itself, but keeps
    /// up to 8,192 until the next `WaitErased`.
    pub fn take_released_bodies(&mut self, output: &mut Vec<Body>) {
        self.sectors.take_released_bodies(output);
    }

    /// The host controls the clock, so `now` can be behind.
    pub(super) fn advance_clock(&mut self, now: Timestamp) {
        self.now = self.now.max(now);
    }

    pub(super) fn run_woken_operations(&mut self) {
        self.scan_locks_if_due();
        while let Some(id) = self.scheduler.pop_runnable() {
            if let Some(target) = self.scheduler.peek_runnable_targets(PREFETCH_DISTANCE).first() {
                self.sectors.prefetch_entry(target.entry);
            }
            self.run_operation(id);
        }
        self.continue_line_copies();
        self.continue_scans();
        self.continue_snapshots();
        self.continue_preload();
    }

    /// Runs steps until the operation is blocked or closed. A step that blocks without choosing a
    /// successor runs again when it is woken.
    pub(super) fn run_operation(&mut self, id: OperationId) {
        while self.scheduler.is_open(id) && !self.scheduler.is_blocked(id) {
            if let Err(error) = self.run_step(id) {
                self.fail_operation(id, error);
            }
        }
    }

    fn run_step(&mut self, id: OperationId) -> Result<(), VolumeError> {
        match self.scheduler[id].step {
            Step::Read => self.run_read(id)?,
            Step::Write => self.run_write(id)?,
            Step::FindDamagedSectors(first_sector) => self.run_listing(id, first_sector)?,
            Step::Import { version, .. } => self.run_import(id, version)?,
            Step::Accept => self.run_acceptance(id),
            Step::ReadOfferedHeaders(mode) => self.read_offered_headers(id, mode)?,
            Step::ReadForUpdate => self.run_read_for_update(id)?,
            Step::LoadForUpdateMany => self.run_update_many(id)?,
            Step::AwaitDecision => self.scheduler.block(id),
            Step::WriteBackTombstones(version) => self.write_back_tombstones(id, version),
            Step::CheckErasedVersion(version) => self.check_erased_version(id, version),
            Step::WaitStable => self.wait_for_stable(id)?,
            Step::Complete(_) => {
                if let OpenOperation {
                    context: Some(context),
                    step: Step::Complete(result),
                    start_time,
                    preceding_count,
                    weight,
                    ..
                } = self.remove_operation(id)
                {
                    if matches!(result, Ok(Outcome::Read(_) | Outcome::Written(_) | Outcome::Unchanged)) {
                        self.delay_meter.record_success(self.now - start_time, preceding_count, weight);
                        if is_later_generation(id.generation, self.newest_success_generation) {
                            self.newest_success_generation = id.generation;
                        }
                    }
                    self.push_completion(context, result);
                }
            }
        }
        Ok(())
    }

    pub(super) fn fail_operation(&mut self, id: OperationId, error: VolumeError) {
        if let Some(context) = self.remove_operation(id).context {
            return self.push_completion(context, Err(error));
        }
        if self.update_errors.len() >= self.config.max_open_operations {
            self.update_errors.pop_first();
        }
        self.update_errors.insert(id, error);
    }

    pub(super) fn remove_operation(&mut self, id: OperationId) -> OpenOperation<C> {
        self.release_locks(id);
        let operation = self.scheduler.remove(id);
        self.awaited_write_count -= operation.write_count;
        self.direct_operation_count -= usize::from(operation.is_direct);
        operation.homes.iter().for_each(|&home| self.arrays[home].open_operation_count -= operation.weight);
        for target in &operation.targets {
            self.sectors.unpin(target.entry);
        }
        operation
    }

    pub(super) fn push_completion(&mut self, context: C, result: Result<Outcome, VolumeError>) {
        if let Err(error) = &result {
            self.count_error(error);
        }
        self.completions.push_back(Completion { context, result });
    }

    pub(super) fn count_error(&mut self, error: &VolumeError) {
        match error {
            VolumeError::Conflict { .. } => self.counters.conflict_count += 1,
            VolumeError::Overloaded(_) => self.counters.overload_count += 1,
            _ => {}
        }
    }
}
