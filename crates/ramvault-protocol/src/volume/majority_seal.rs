//! What a live signer does for an array that may lose bodies, or has lost some in a majority seal.

use std::collections::BTreeSet;
use std::mem;

use super::header_scan::ScanPurpose;
use super::{UnavailableCause, UnknownCause, VolumeError, VolumeState};

#[derive(Default)]
pub(super) struct LineCopies {
    /// Homes, each with the sectors whose lines it has yet to get. The most recently written is last.
    pending: Vec<(usize, Vec<u32>)>,
}

impl<C> VolumeState<C> {
    /// Call when `is_refusing` of `array` has changed.
    pub(super) fn handle_quorum_change(&mut self, array: usize) {
        if self.arrays[array].is_refusing {
            self.protect_values(array);
        } else {
            self.end_protection(array);
        }
    }

    pub(super) fn handle_majority_seal(&mut self, array: usize, last_kept_token: u64) {
        // A migration must not activate a home that has lost verified bodies. The next one copies them again.
        if self.serving_config.is_some() && array != self.layout.cache_array() {
            let array = self.layout.get_array_name(array);
            return self.fail_volume(super::InvalidArgument::RecoveredDuringMigration { array }.into());
        }
        self.finish_adoption();
        self.protect_values(array);
        self.start_scan(array, ScanPurpose::Restore);
        // The commit of an open write that the seal has kept proves only its header. So it frees no line and answers no caller.
        for (key, version) in self.arrays[array].cancel_open_write_backs() {
            self.repeat_write_back(key, version);
        }
        for key in BTreeSet::from_iter(self.arrays[array].iter_open_entries()) {
            self.rewrite_sector(array, key);
        }
        let cause = UnavailableCause::MajoritySeal { array: self.layout.get_array_name(array) };
        for id in self.arrays[array].commits.list_waiters(last_kept_token) {
            if self.scheduler.is_open(id) && self.scheduler[id].is_sent {
                self.fail_operation(id, VolumeError::OutcomeUnknown(UnknownCause::Timeout(cause.clone())));
            }
        }
        self.resume_write_back(array);
    }

    /// Copies the lines to their homes, if `array` is the cache array. `only_copy.rs` keeps the values in memory.
    fn protect_values(&mut self, array: usize) {
        if array == self.layout.cache_array() {
            let list_sectors = |home: usize| {
                let keys = self.arrays[home].write_back_queue.list_keys_in_order().into_iter();
                (home, keys.map(|key| self.sectors[key].sector).collect())
            };
            self.line_copies.pending = (0..self.layout.home_count()).map(list_sectors).collect();
        }
    }

    /// Ends `protect_values`, if `array` answers and has no restore left.
    pub(super) fn end_protection(&mut self, array: usize) {
        if self.arrays[array].is_refusing || self.is_restoring(array) {
            return;
        }
        if array == self.layout.cache_array() {
            self.line_copies.pending.clear();
        }
        self.release_evicted_entries(array);
    }

    /// Sends each home its next batch of lines. They stay lines, so the hot sectors need no home afterwards.
    pub(super) fn continue_line_copies(&mut self) {
        if self.line_copies.pending.is_empty() {
            return;
        }
        let mut pending = mem::take(&mut self.line_copies.pending);
        pending.retain_mut(|(home, sectors)| {
            let mut remaining_count =
                if self.can_start_rewrites(*home) { self.config.limits.entry_writes } else { 0 };
            while remaining_count > 0
                && let Some(sector) = sectors.pop()
            {
                if let Some(key) = self.sectors.find_key(sector)
                    && self.sectors[key].write_back_value.is_some()
                    && !self.sectors[key].has_home_copy
                {
                    self.rewrite_sector(*home, key);
                    remaining_count -= 1;
                }
            }
            !sectors.is_empty()
        });
        self.line_copies.pending = pending;
    }

    /// Whether `array` answers, and has committed its previous batch of rewrites.
    pub(super) fn can_start_rewrites(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        self.is_home_ready(array)
            && state.unavailability.is_none()
            && !state.members.is_spare_memory_full
            && state.commits.has_reached(state.last_rewrite_token)
            && self.check_write_limit(array).is_ok()
    }
}
