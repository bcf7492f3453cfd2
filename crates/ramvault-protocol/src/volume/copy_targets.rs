//! The volumes to which a migration has copied sectors. The cache array's members remember them, so that `WaitErased`
//! of every later signer fails too (`journal/bugs/later-signer-missed-a-failed-target.md`).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Overload, VolumeError, VolumeState};
use crate::{ArrayCommand, Epoch, VolumeId};

/// A migration to one more target is refused.
const MAX_TARGET_COUNT: usize = 64;

/// No seal decides it, because it can only refuse. The highest epoch wins, and then the highest revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyTargetRecord {
    /// That of the owner that has written it.
    pub epoch: Epoch,
    pub revision: u64,
    pub targets: Vec<VolumeId>,
}

impl CopyTargetRecord {
    /// Whether a node that has `known` must replace it with this record.
    pub(crate) fn supersedes(&self, known: Option<&Self>) -> bool {
        known.is_none_or(|known| (known.epoch, known.revision) < (self.epoch, self.revision))
            && self.targets.len() <= MAX_TARGET_COUNT
    }
}

impl<C> VolumeState<C> {
    pub(super) fn handle_copy_target_record(&mut self, record: Arc<CopyTargetRecord>) {
        if record.supersedes(Some(&self.copy_targets)) {
            self.copy_targets = record;
        }
    }

    /// The record precedes the confirmation of every later read, so a quorum has it before that read is copied.
    pub(super) fn set_copy_targets(&mut self, targets: Vec<VolumeId>) {
        let (epoch, revision) = (self.next_version.epoch, self.copy_targets.revision.saturating_add(1));
        self.copy_targets = Arc::new(CopyTargetRecord { epoch, revision, targets });
        let command = ArrayCommand::SetCopyTargetRecord(Arc::clone(&self.copy_targets));
        self.commands.push_back((self.layout.cache_array(), command));
    }

    pub(super) fn list_other_targets(&self, target: Option<VolumeId>) -> Vec<VolumeId> {
        self.copy_targets.targets.iter().copied().filter(|&other| Some(other) != target).collect()
    }

    /// Fails if the record has no room for `target`.
    pub(super) fn check_target_limit(&self, target: VolumeId) -> Result<(), VolumeError> {
        match &self.list_other_targets(Some(target))[..] {
            others @ &[target, ..] if others.len() >= MAX_TARGET_COUNT => {
                Err(VolumeError::Overloaded(Overload::UnfinishedMigration { target }))
            }
            _ => Ok(()),
        }
    }
}
