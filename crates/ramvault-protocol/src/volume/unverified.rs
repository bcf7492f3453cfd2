//! Sectors that a restore took from a backup without a proof, and their acceptance (`journal/restore.md`).

use super::scheduler::Step;
use super::sectors::EntryKey;
use super::{
    OperationId, Outcome, SectorContent, SectorWrite, UpdateDecision, VolumeError, VolumeState, VolumeVersion,
};

/// The argument of `Operation::Accept`.
#[derive(Clone, Debug)]
pub struct Acceptance {
    pub sector: u64,
    /// If set, the operation has no effect unless the sector has this version.
    pub expected_version: Option<VolumeVersion>,
    /// `Keep` writes the unverified content under a new version. It only reads a sector that is not unverified.
    pub decision: UpdateDecision,
}

impl<C> VolumeState<C> {
    /// Refuses operation `id` if the value of `key` is in memory and unverified.
    pub(super) fn check_verified(&self, id: OperationId, key: EntryKey) -> Result<(), VolumeError> {
        let entry = &self.sectors[key];
        match entry.value.as_ref().map(|value| &value.content) {
            Some(SectorContent::Unverified(_)) if !self.scheduler[id].allows_unverified => {
                Err(VolumeError::Unverified { sector: entry.sector.into() })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn open_acceptance(&mut self, acceptance: Acceptance) -> Result<OperationId, VolumeError> {
        let Acceptance { sector, expected_version, decision } = acceptance;
        let (body, step) = match decision {
            UpdateDecision::Keep => (None, Step::Accept),
            UpdateDecision::Write(body) => (Some(body), Step::Write),
            UpdateDecision::Discard => (None, Step::Write),
        };
        let id = self.open_writes(&mut [SectorWrite { sector, body, expected_version }], step)?;
        self.scheduler[id].allows_unverified = true;
        Ok(id)
    }

    /// Runs with the sector's lock, and turns the operation into a write of the sector's own content.
    pub(super) fn run_acceptance(&mut self, id: OperationId) {
        let target = &self.scheduler[id].targets[0];
        let (key, expected_version) = (target.entry, target.expected_version);
        let Some(value) = self.get_or_load_value(key, id).cloned() else { return };
        if let Some(expected) = expected_version.filter(|&expected| expected != value.version) {
            let (sector, actual) = (self.sectors[key].sector.into(), value.version);
            return self.complete_after_proof(
                id,
                key,
                Err(VolumeError::Conflict { sector, expected, actual }),
            );
        }
        let SectorContent::Unverified(body) = value.content else {
            return self.complete_after_proof(id, key, Ok(Outcome::Read(value)));
        };
        let operation = &mut self.scheduler[id];
        (operation.targets[0].is_discard, operation.targets[0].body) = (body.is_none(), body);
        operation.step = Step::Write;
        // A tombstone under a new version would make every unused wallet a deleted one.
        if value.version == VolumeVersion::UNWRITTEN {
            operation.step = Step::Import { version: value.version, content: SectorContent::Unwritten };
            self.wait_for_first_confirmation(id);
        }
    }
}
