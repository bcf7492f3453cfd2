//! Reads, and the proof that a value in memory is current.

use std::time::Duration;

use super::scheduler::Step;
use super::sectors::EntryKey;
use super::{OperationId, Outcome, SectorContent, VolumeError, VolumeState, VolumeStatus};
use crate::{ArrayCommand, Cap, Timestamp};

impl<C> VolumeState<C> {
    pub(super) fn run_read(&mut self, id: OperationId) -> Result<(), VolumeError> {
        // Before the load, so that both round trips overlap.
        self.request_confirmation(id);
        let key = self.scheduler[id].targets[0].entry;
        self.check_verified(id, key)?;
        if let Some(value) = self.get_or_load_value(key, id).cloned() {
            let result = match value.content {
                // It is in memory only while its import is open.
                SectorContent::Lost => Err(self.describe_lost_sector(key, value.version)),
                _ => Ok(Outcome::Read(value)),
            };
            self.complete_after_proof(id, key, result);
        }
        Ok(())
    }

    /// The function's input needs no proof yet: the write's commit, or `run_read`, gives it later.
    pub(super) fn run_read_for_update(&mut self, id: OperationId) -> Result<(), VolumeError> {
        let key = self.scheduler[id].targets[0].entry;
        if self.get_or_load_value(key, id).is_none() {
            return Ok(());
        }
        self.check_verified(id, key)?;
        self.scheduler[id].step = Step::AwaitDecision;
        if let Some(context) = self.scheduler[id].context.take() {
            let value = self.sectors[key].value.clone().expect("the sector was just found in memory");
            self.push_completion(context, Ok(Outcome::UpdateReady(value)));
        }
        Ok(())
    }

    /// Completes with `result`, which reveals the newest value of `key`, once that value is
    /// committed and the writer's ownership is confirmed.
    pub(super) fn complete_after_proof(
        &mut self,
        id: OperationId,
        key: EntryKey,
        result: Result<Outcome, VolumeError>,
    ) {
        self.wait_for_commit(self.sectors[key].last_write, id);
        self.wait_for_confirmation(id);
        self.release_locks(id);
        self.scheduler[id].step = Step::Complete(result);
    }

    /// The operation takes the *next* token: one already sent could have been answered before the
    /// operation began.
    fn request_confirmation(&mut self, id: OperationId) {
        if self.scheduler[id].confirmation_token == 0 {
            self.scheduler[id].confirmation_token = self.get_next_confirmation_token();
            self.is_confirmation_requested = true;
        }
    }

    /// Requests a confirmation that belongs to no operation, and returns its token.
    pub fn request_ownership_check(&mut self, now: Timestamp) -> u64 {
        self.advance_clock(now);
        self.is_confirmation_requested |= matches!(self.status, VolumeStatus::Serving { .. });
        self.get_next_confirmation_token()
    }

    /// Returns whether the cache array has shown that no successor had attached when `token` was requested.
    pub fn is_ownership_confirmed(&self, token: u64) -> bool {
        self.arrays[self.layout.cache_array()].confirmations.has_reached(token)
    }

    /// Returns why an ownership check has had no answer for `timeout`.
    pub fn explain_ownership_timeout(&self, timeout: Duration) -> VolumeError {
        let cache = self.layout.cache_array();
        let cause =
            self.get_reported_cause(cache).unwrap_or_else(|| self.describe_timeout_after(cache, timeout));
        VolumeError::Unavailable(cause)
    }

    pub(super) fn get_next_confirmation_token(&self) -> u64 {
        self.arrays[self.layout.cache_array()].confirmations.get_last_token() + 1
    }

    /// Blocks the operation unless a confirmation shows that it began before any successor attached. The operations
    /// in one lock queue share it.
    pub(super) fn wait_for_first_confirmation(&mut self, id: OperationId) {
        let token = self.scheduler[id].first_confirmation_token;
        self.is_confirmation_requested |= token == self.get_next_confirmation_token();
        self.arrays[self.layout.cache_array()].confirmations.wait_for(token, id, &mut self.scheduler);
    }

    pub(super) fn wait_for_confirmation(&mut self, id: OperationId) {
        self.request_confirmation(id);
        let token = self.scheduler[id].confirmation_token;
        self.arrays[self.layout.cache_array()].confirmations.wait_for(token, id, &mut self.scheduler);
    }

    pub(super) fn poll_confirmation(&mut self) -> Option<(usize, ArrayCommand)> {
        let (cache, limit) = (self.layout.cache_array(), self.config.max_open_confirmations.max(1));
        let state = &mut self.arrays[cache];
        if !self.is_confirmation_requested
            || Cap::OpenConfirmations.mark_if(state.confirmations.get_open_count() >= limit)
        {
            return None;
        }
        self.is_confirmation_requested = false;
        self.counters.confirmation_count += 1;
        let token = state.confirmations.issue_token();
        if self.is_cache_skipped() {
            // A salvage claims no freshness.
            self.arrays[cache].confirmations.advance_to(token, &mut self.scheduler);
            self.run_woken_operations();
            return self.commands.pop_front();
        }
        self.arrays[cache].record_read_start(self.now);
        Some((cache, ArrayCommand::Confirm { token }))
    }
}
