//! The steps that remove a sector's old values: the second half of a discard, and `wait_erased`.

use super::scheduler::Step;
use super::{InvalidArgument, OperationId, Outcome, Overload, VolumeError, VolumeState, VolumeVersion};
use crate::{ArrayCommand, Cap};

impl<C> VolumeState<C> {
    /// A discard is acknowledged only when its home has committed the tombstone or a newer value.
    /// A crash of the signer could otherwise leave the old value there indefinitely.
    pub(super) fn write_back_tombstones(&mut self, id: OperationId, version: VolumeVersion) {
        for index in 0..self.scheduler[id].targets.len() {
            let target = &self.scheduler[id].targets[index];
            if target.is_discard {
                let home = self.write_back_sector(target.entry);
                let commits = &mut self.arrays[home].commits;
                commits.wait_for(commits.get_last_token(), id, &mut self.scheduler);
            }
        }
        self.scheduler[id].step = Step::Complete(Ok(Outcome::Written(version)));
    }

    /// If the write of `requested` never committed, the value before it is still there, and
    /// reporting it erased would be false.
    pub(super) fn check_erased_version(&mut self, id: OperationId, requested: VolumeVersion) {
        let key = self.scheduler[id].targets[0].entry;
        let Some(actual) = self.get_or_load_value(key, id).map(|value| value.version) else {
            return;
        };
        if actual < requested {
            let sector = self.sectors[key].sector.into();
            let cause = InvalidArgument::VersionNotWritten { sector, requested, actual };
            return self.complete_after_proof(id, key, Err(cause.into()));
        }
        self.snapshots.erase_values(self.sectors[key].sector, requested);
        self.wait_for_commit(self.sectors[key].last_write, id);
        self.scheduler[id].step = Step::WaitStable;
    }

    /// Every older value is now overwritten or released by an entry that was already sent. The
    /// cache array's empty entry is also the operation's confirmation.
    pub(super) fn wait_for_stable(&mut self, id: OperationId) -> Result<(), VolumeError> {
        let key = self.scheduler[id].targets[0].entry;
        let (home, cache) = (self.sectors[key].location.home, self.layout.cache_array());
        self.check_write_limit(home)?;
        self.check_stable_wait_limit(home)?;
        self.check_stable_wait_limit(cache)?;
        self.write_back_sector(key);
        self.sectors.wipe_old_values(key);
        if let Some(values) = &mut self.migrated_values {
            values.take_value(self.sectors[key].sector.into());
        }
        self.send_stable_wait(home, id);
        self.send_stable_wait(cache, id);
        self.wait_for_target_erasure(id, self.sectors[key].sector);
        // A refusal comes last, so that this volume erases the value in any case.
        self.scheduler[id].step = Step::Complete(self.check_copy_targets().map(|()| Outcome::Erased));
        Ok(())
    }

    /// Separate from the write limit: one slow member stalls `stable`, and must not stall writes.
    fn check_stable_wait_limit(&self, array: usize) -> Result<(), VolumeError> {
        let limit = self.config.max_open_operations;
        if Cap::OpenStableWaits.mark_if(self.arrays[array].stable_waits.get_open_count() >= limit as u64) {
            return Err(VolumeError::Overloaded(Overload::OpenOperations { limit }));
        }
        Ok(())
    }

    fn send_stable_wait(&mut self, array: usize, id: OperationId) {
        let stable_waits = &mut self.arrays[array].stable_waits;
        let token = stable_waits.issue_token();
        stable_waits.wait_for(token, id, &mut self.scheduler);
        self.commands.push_back((array, ArrayCommand::WaitStable { token }));
    }
}
