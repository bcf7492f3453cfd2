//! The source's part of an online migration: which sectors the copy lacks, and when calls wait.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::scheduler::Step;
use super::{InvalidArgument, OperationId, Outcome, Overload, VolumeError, VolumeState, VolumeStatus};
use crate::sector_set::SectorSet;
use crate::{ArrayCommand, SectorIndex, Timestamp, VolumeId};

/// Completes at once, with `Outcome::Export`.
#[derive(Clone, Debug)]
pub enum ExportCommand {
    /// From now on, a write makes its sector pending. A volume has one export at a time.
    Start,
    /// Names the target. From the first `TakeSectors` on, `WaitErased` fails unless an export to it is running.
    SetTarget(VolumeId),
    /// The caller has erased this target, so `WaitErased` no longer needs it. It needs no `Start`.
    ForgetTarget(VolumeId),
    /// Returns the volumes that have a copy which no running export erases. It needs no `Start`.
    ListFailedTargets,
    /// These are the failed targets of the volume's source. It needs no `Start`.
    InheritTargets(Vec<VolumeId>),
    /// No earlier attempt has copied a sector, so `WaitErased` skips the target until the first `TakeSectors`.
    ExcludeEarlierCopy,
    /// Returns up to `limit` pending sectors, which stay pending.
    ListSectors { limit: usize },
    /// These, and the sectors of the returned erasures, are no longer pending. The caller must read and copy them
    /// before its next command.
    TakeSectors { sectors: Vec<u64>, max_erasure_count: usize },
    /// Says for each `WaitErased` whether the target has erased its sector too. If not, `TakeSectors` returns it again.
    FinishErasures(Vec<(OperationId, bool)>),
    /// Holds calls for at most `timeout`.
    Pause { timeout: Duration },
    /// Holds calls for good, if the export is paused, no operation is open and no sector is pending.
    Freeze,
    /// Stops or resumes asking for a retirement, whose caller keeps waiting. It needs no `Start`.
    SetRetirementSuspended(bool),
    /// Stops holding calls and asking for a retirement. A frozen volume fails, because its retirement may still commit.
    End,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExportPhase {
    #[default]
    Serving,
    Paused {
        deadline: Timestamp,
    },
    Frozen,
}

/// The state after an `ExportCommand`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExportStatus {
    pub phase: ExportPhase,
    /// The sectors with a write that was sent after they were last taken.
    pub pending_count: u64,
    /// The result of `ListSectors` or `TakeSectors`, without duplicates.
    pub sectors: Vec<u64>,
    /// Operations that wait for `FinishErasures`. Their sectors are among `sectors`.
    pub erasures: Vec<(OperationId, u64)>,
    /// The result of `ListFailedTargets`.
    pub failed_targets: Vec<VolumeId>,
}

#[derive(Default)]
pub(super) struct Export {
    phase: ExportPhase,
    target: Option<VolumeId>,
    has_taken_sectors: bool,
    has_no_earlier_copy: bool,
    pending_sectors: SectorSet,
    /// Where the next list starts, so that hot sectors do not starve the others.
    next_listed_sector: u32,
    erasures: VecDeque<(OperationId, u64)>,
    taken_erasures: BTreeMap<OperationId, u64>,
}

impl Export {
    /// Whether the target may have sectors of this or an earlier attempt.
    fn may_have_copy(&self) -> bool {
        self.has_taken_sectors || !self.has_no_earlier_copy
    }

    /// Call when a write is sent, not when it commits: a timed-out write can still commit.
    pub fn record_write(&mut self, sector: u32) {
        assert!(self.phase != ExportPhase::Frozen, "sector {sector} was written after the cutover");
        self.pending_sectors.insert(SectorIndex(sector));
    }

    fn list_sectors(&mut self, limit: usize) -> Vec<u64> {
        let pending = self.pending_sectors.iter_from(SectorIndex(self.next_listed_sector));
        let sectors: Vec<u64> = pending.take(limit).map(|sector| sector.0.into()).collect();
        self.next_listed_sector = sectors.last().map_or(0, |&sector| sector as u32);
        sectors
    }

    fn take_sectors(&mut self, mut sectors: Vec<u64>, max_erasure_count: usize) -> ExportStatus {
        self.has_taken_sectors = true;
        let erasures: Vec<_> = self.erasures.drain(..self.erasures.len().min(max_erasure_count)).collect();
        if !erasures.is_empty() {
            self.taken_erasures.extend(erasures.iter().copied());
            sectors.extend(erasures.iter().map(|&(_, sector)| sector));
            sectors.sort_unstable();
            sectors.dedup();
        }
        sectors.iter().for_each(|&sector| self.pending_sectors.remove(SectorIndex(sector as u32)));
        ExportStatus { sectors, erasures, ..ExportStatus::default() }
    }
}

impl<C> VolumeState<C> {
    /// While this is true, submit only the migration's operations, and the decisions of open updates.
    pub fn is_holding_calls(&self) -> bool {
        self.export.as_ref().is_some_and(|export| export.phase != ExportPhase::Serving)
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.export.as_ref().is_some_and(|export| export.phase == ExportPhase::Frozen)
    }

    /// Returns the volumes that have a copy which no running export erases.
    fn list_failed_targets(&self) -> Vec<VolumeId> {
        self.list_other_targets(self.export.as_ref().and_then(|export| export.target))
    }

    /// Each export writes the record, because that of an earlier one may have reached only a few members.
    fn record_export_target(&mut self) {
        if let Some(export) = &self.export
            && let Some(target) = export.target
            && !(export.has_taken_sectors && self.copy_targets.targets.contains(&target))
        {
            self.set_copy_targets([self.list_failed_targets(), vec![target]].concat());
        }
    }

    pub(super) fn run_export_command(&mut self, command: ExportCommand) -> Result<Outcome, VolumeError> {
        let mut status = ExportStatus::default();
        match (&command, &self.status) {
            (ExportCommand::End, _) => self.end_export(),
            (_, VolumeStatus::Failed(error)) => return Err(error.clone()),
            (ExportCommand::Start, _) => self.start_export()?,
            (&ExportCommand::SetTarget(target), _) => self.check_target_limit(target)?,
            (ExportCommand::TakeSectors { .. }, _) => self.record_export_target(),
            (&ExportCommand::ForgetTarget(target), _) if self.copy_targets.targets.contains(&target) => {
                self.set_copy_targets(self.list_other_targets(Some(target)))
            }
            (ExportCommand::ListFailedTargets, _) => status.failed_targets = self.list_failed_targets(),
            (ExportCommand::InheritTargets(targets), _) if *targets != self.copy_targets.targets => {
                self.set_copy_targets(targets.clone())
            }
            (&ExportCommand::SetRetirementSuspended(is_suspended), _) => {
                self.lifecycle_change.iter_mut().for_each(|change| change.is_suspended = is_suspended);
            }
            _ => {}
        }
        let is_drained = self.scheduler.get_open_count() == 0 && self.lifecycle_change.is_none();
        let Some(export) = &mut self.export else { return Ok(Outcome::Export(status.into())) };
        match (command, export.phase) {
            (ExportCommand::ListSectors { limit }, _) => status.sectors = export.list_sectors(limit),
            (ExportCommand::SetTarget(target), _) => export.target = Some(target),
            (ExportCommand::TakeSectors { sectors, max_erasure_count }, _) => {
                status = export.take_sectors(sectors, max_erasure_count);
            }
            (ExportCommand::ExcludeEarlierCopy, _) => {
                export.has_no_earlier_copy = true;
                export.erasures.drain(..).for_each(|(id, _)| self.scheduler.wake(id));
            }
            (ExportCommand::FinishErasures(results), _) => {
                for (id, is_erased) in results {
                    match export.taken_erasures.remove(&id).filter(|_| self.scheduler.is_open(id)) {
                        Some(_) if is_erased => self.scheduler.wake(id),
                        sector => export.erasures.extend(sector.map(|sector| (id, sector))),
                    }
                }
            }
            (ExportCommand::Pause { timeout }, ExportPhase::Serving) => {
                export.phase = ExportPhase::Paused { deadline: self.now.saturating_add(timeout) };
            }
            (ExportCommand::Freeze, ExportPhase::Paused { .. })
                if is_drained && export.pending_sectors.is_empty() =>
            {
                export.phase = ExportPhase::Frozen;
            }
            _ => {}
        }
        (status.phase, status.pending_count) = (export.phase, export.pending_sectors.len() as u64);
        self.run_woken_operations();
        Ok(Outcome::Export(status.into()))
    }

    fn start_export(&mut self) -> Result<(), VolumeError> {
        if self.export.is_some() || self.lifecycle_change.is_some() {
            return Err(VolumeError::Overloaded(Overload::LifecycleChange));
        }
        self.commands.extend((0..self.arrays.len()).map(|array| (array, ArrayCommand::AnnounceExport)));
        self.export = Some(Box::default());
        Ok(())
    }

    fn end_export(&mut self) {
        self.withdraw_lifecycle_call();
        self.cancel_export();
    }

    /// An open `WaitErased` fails if the target may still have the old value.
    /// Submit no further operation of that migration.
    pub fn cancel_export(&mut self) {
        let Some(export) = self.export.take() else { return };
        let may_have_copy = export.may_have_copy();
        for (id, _) in export.erasures.into_iter().chain(export.taken_erasures) {
            if !may_have_copy {
                self.scheduler.wake(id);
            } else if self.scheduler.is_open(id) {
                self.expire_operation(id, VolumeError::Overloaded(Overload::LifecycleChange));
            }
        }
        for id in self.scheduler.list_oldest_first() {
            // These have yet to reach `wait_for_target_erasure`.
            if may_have_copy
                && self.scheduler.is_open(id)
                && matches!(self.scheduler[id].step, Step::CheckErasedVersion(_) | Step::WaitStable)
            {
                self.expire_operation(id, VolumeError::Overloaded(Overload::LifecycleChange));
            }
        }
        self.run_woken_operations();
        if export.phase == ExportPhase::Frozen {
            self.repeat_fenced_checks();
        }
        let is_fenced = matches!(self.status, VolumeStatus::Failed(VolumeError::Fenced { .. }));
        if export.phase == ExportPhase::Frozen && !is_fenced {
            self.fail_volume(InvalidArgument::UnfinishedCutover.into());
        }
    }

    /// Blocks a `WaitErased` until the target has no older value of `sector` either.
    pub(super) fn wait_for_target_erasure(&mut self, id: OperationId, sector: u32) {
        if let Some(export) = self.export.as_mut().filter(|export| export.may_have_copy()) {
            if export.erasures.len() >= 2 * self.config.max_open_operations {
                export.erasures.retain(|&(id, _)| self.scheduler.is_open(id));
            }
            export.erasures.push_back((id, sector.into()));
            self.scheduler.block(id);
        }
    }

    /// Fails while a target has a copy that no running export erases.
    pub(super) fn check_copy_targets(&self) -> Result<(), VolumeError> {
        self.list_failed_targets()
            .first()
            .map_or(Ok(()), |&target| Err(VolumeError::Overloaded(Overload::UnfinishedMigration { target })))
    }

    pub(super) fn get_pause_deadline(&self) -> Option<Timestamp> {
        let ExportPhase::Paused { deadline } = self.export.as_ref()?.phase else { return None };
        Some(deadline)
    }

    pub(super) fn expire_pause(&mut self) {
        if self.get_pause_deadline().is_some_and(|deadline| deadline <= self.now) {
            self.export.iter_mut().for_each(|export| export.phase = ExportPhase::Serving);
        }
    }
}
