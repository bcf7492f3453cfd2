//! What the cache array's members remember of the volume's backups, so that a signer on any machine can be refused
//! before it fences another (`journal/backup-record.md`).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{InvalidArgument, VolumeState};
use crate::{ArrayCommand, Epoch};

/// The longest list of a record. The oldest replaced recipients are dropped first.
const MAX_RECIPIENT_COUNT: usize = 128;

/// The start of the hash of a public key to which backups are encrypted.
pub type RecipientId = [u8; 8];

/// Whether a volume has backups, and for whom.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupState {
    /// The recipients of the last signer that wrote backups.
    pub current: Vec<RecipientId>,
    /// Their identities may be destroyed or compromised. The oldest is first.
    pub replaced: Vec<RecipientId>,
    /// Whether a later signer has turned the backups off.
    pub has_ended: bool,
}

/// No seal decides it, because it can only refuse an attach. The highest epoch wins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRecord {
    /// That of the owner that has written it.
    pub epoch: Epoch,
    pub state: BackupState,
}

impl BackupRecord {
    /// Whether a node that has `known` must replace it with this record.
    pub(crate) fn supersedes(&self, known: Option<&Self>) -> bool {
        let BackupState { current, replaced, .. } = &self.state;
        known.is_none_or(|known| known.epoch < self.epoch)
            && current.len().max(replaced.len()) <= MAX_RECIPIENT_COUNT
    }
}

/// How an attachment relates to the volume's backups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum BackupPolicy {
    /// Neither checks nor changes the volume's record.
    #[default]
    Unchecked,
    /// The signer has no backup options, so its attach fails if it would end the backups.
    Unconfigured,
    /// The operator has turned the backups off.
    Disabled,
    /// The signer writes backups. Its attach fails if a `current` recipient was replaced, and otherwise replaces all others.
    Periodic(BackupState),
    /// An operator's single backup, after which signers may use these recipients again.
    Export(Vec<RecipientId>),
}

impl BackupPolicy {
    /// Returns what the volume must record after an attach with this policy, or why it refuses that attach.
    fn derive_state(&self, recorded: Option<&BackupState>) -> Result<Option<BackupState>, InvalidArgument> {
        match (self, recorded) {
            (Self::Unconfigured, Some(BackupState { has_ended: false, .. })) => {
                Err(InvalidArgument::BackupsRequired)
            }
            (Self::Unchecked | Self::Unconfigured, _) | (Self::Disabled | Self::Export(_), None) => {
                Ok(recorded.cloned())
            }
            (Self::Disabled, Some(recorded)) => Ok(Some(BackupState { has_ended: true, ..recorded.clone() })),
            (Self::Export(ids), Some(recorded)) => {
                let mut state = recorded.clone();
                state.replaced.retain(|id| !ids.contains(id));
                Ok(Some(state))
            }
            (Self::Periodic(own), _) => {
                let recorded = recorded.cloned().unwrap_or_default();
                if own.current.iter().any(|id| recorded.replaced.contains(id)) {
                    return Err(InvalidArgument::ReplacedBackupRecipient);
                }
                let mut replaced = Vec::new();
                for id in own.replaced.iter().chain(&recorded.replaced).chain(&recorded.current).rev() {
                    if replaced.len() < MAX_RECIPIENT_COUNT
                        && !own.current.contains(id)
                        && !replaced.contains(id)
                    {
                        replaced.push(*id);
                    }
                }
                replaced.reverse();
                let current = own.current.iter().copied().take(MAX_RECIPIENT_COUNT).collect();
                Ok(Some(BackupState { current, replaced, ..*own }))
            }
        }
    }
}

impl<C> VolumeState<C> {
    /// What the members had recorded when the attach or the survey ended, with this attach's change.
    pub fn get_backup_state(&self) -> Option<&BackupState> {
        self.attach.backup_state.as_ref()
    }

    pub(super) fn handle_backup_record(&mut self, record: &BackupRecord) {
        self.attach.backup_state = Some(record.state.clone());
        self.finish_probe_if_complete();
    }

    /// A member sends its record before each `Presence`, so a reachable cache array has shown the newest of a quorum.
    pub(super) fn check_backup_policy(&self) -> Result<(), InvalidArgument> {
        let is_known = self.arrays[self.layout.cache_array()].probe.is_some_and(|probe| probe.is_reachable);
        self.config.backup_policy.derive_state(self.get_backup_state().filter(|_| is_known)).map(drop)
    }

    /// Call when the cache array has attached with `epoch`.
    pub(super) fn update_backup_record(&mut self, epoch: Epoch) {
        if let Ok(Some(state)) = self.config.backup_policy.derive_state(self.get_backup_state()) {
            self.attach.backup_state = Some(state.clone());
            let record = Arc::new(BackupRecord { epoch, state });
            self.commands.push_back((self.layout.cache_array(), ArrayCommand::SetBackupRecord(record)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_record_drops_its_oldest_replaced_recipient() {
        let ids = Vec::from_iter((0..MAX_RECIPIENT_COUNT as u64 + 2).map(u64::to_le_bytes));
        let mut recorded = None;
        for &id in &ids {
            let policy = BackupPolicy::Periodic(BackupState { current: vec![id], ..Default::default() });
            recorded = policy.derive_state(recorded.as_ref()).unwrap();
        }
        let mut record = BackupRecord { epoch: 1, state: recorded.unwrap() };
        assert_eq!(record.state.replaced, ids[1..=MAX_RECIPIENT_COUNT]);
        assert!(record.supersedes(None));
        record.state.replaced.push(ids[0]);
        assert!(!record.supersedes(None));
    }
}
