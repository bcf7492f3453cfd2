//! The one rule for dropping values: the signer's memory may be the only copy of an array's sectors from the moment
//! that the array lacks a fresh quorum, until it is restored or lost (`journal/only-copy.md`).
//!
//! An idle array's loss is invisible, so each step that drops values first waits for a new confirmation.

use std::mem;
use std::time::Duration;

use super::sectors::EntryKey;
use super::{VolumeState, VolumeStatus};
use crate::{ArrayCommand, Timestamp};

/// A slower check is repeated, because its first answers are out of date. A member that takes longer is unreachable.
const MAX_CHECK_DURATION: Duration = Duration::from_secs(2);
/// The evictions of all homes that wait for their batch are at most 1 / this of the read cache.
const EVICTION_BATCH_DIVISOR: usize = 8;
const MAX_EVICTION_BATCH_LENGTH: usize = 256;

/// A confirmation from each array that has bodies in memory.
pub(super) struct QuorumCheck {
    start_time: Timestamp,
    /// By array. Token 0 has always been reached.
    tokens: Vec<u64>,
}

/// One home's entries that the read cache has evicted, and that stay pinned until the home has confirmed its quorum.
#[derive(Default)]
pub(super) struct EvictedEntries {
    /// The oldest is first.
    keys: Vec<EntryKey>,
    /// The token of the open confirmation, and how many of `keys` preceded it.
    confirmation: Option<(u64, usize)>,
}

impl<C> VolumeState<C> {
    /// The sectors of `array` whose body is in memory, also beneath an open discard.
    pub(super) fn count_bodies(&self, array: usize) -> usize {
        self.sectors.get_body_count(array) + self.arrays[array].open_discard_tokens.len()
    }

    /// Whether `array` can still be restored from bodies in memory. A lost home or cache array ends every restore.
    pub(super) fn has_restorable_bodies(&self, array: usize) -> bool {
        self.count_bodies(array) > 0 && self.is_restorable(array)
    }

    pub(super) fn is_restorable(&self, array: usize) -> bool {
        self.arrays[array].is_attached
            && !self.is_permanently_unavailable(array)
            && !self.is_permanently_unavailable(self.layout.cache_array())
    }

    /// The predicate. `token` is the confirmation that the caller requested for its step, or 0.
    fn may_have_only_copy(&self, array: usize, token: u64) -> bool {
        let state = &self.arrays[array];
        (state.is_refusing || !state.confirmations.has_reached(token) || self.is_restoring(array))
            && self.has_restorable_bodies(array)
    }

    /// The sectors of which this signer may have the only copy, as far as it has asked their arrays.
    pub fn get_only_copy_count(&self) -> u64 {
        if let Some(fenced_values) = &self.fenced_values {
            return fenced_values.count_kept_bodies();
        }
        // The driver asks in every iteration, which must not visit every array.
        if self.quorum_check.is_none() && self.refusing_array_count == 0 && self.get_unrestored_count() == 0 {
            return 0;
        }
        let get_token = |array: usize| self.quorum_check.as_ref().map_or(0, |check| check.tokens[array]);
        let arrays = (0..self.arrays.len()).filter(|&array| self.may_have_only_copy(array, get_token(array)));
        arrays.map(|array| self.count_bodies(array) as u64).sum()
    }

    /// Returns true if every value in memory may be dropped now. Otherwise, drain `poll_command`, and call it again
    /// after the next event.
    pub fn poll_permission_to_drop_values(&mut self, now: Timestamp) -> bool {
        self.advance_clock(now);
        self.finish_adoption();
        if self.get_only_copy_count() > 0 {
            return false;
        }
        if !matches!(self.status, VolumeStatus::Serving { .. })
            || self.quorum_check.take().is_some_and(|check| self.now < check.start_time + MAX_CHECK_DURATION)
        {
            return true;
        }
        let arrays = 0..self.arrays.len();
        let request_token = |array| {
            if self.has_restorable_bodies(array) { self.request_quorum_confirmation(array) } else { 0 }
        };
        let tokens = Vec::from_iter(arrays.map(request_token));
        let needs_check = tokens.iter().any(|&token| token > 0);
        self.quorum_check = needs_check.then_some(QuorumCheck { start_time: self.now, tokens });
        !needs_check
    }

    /// Returns the token of a confirmation of `array` that has not been sent before this call.
    pub(super) fn request_quorum_confirmation(&mut self, array: usize) -> u64 {
        if array == self.layout.cache_array() {
            return self.request_ownership_check(self.now);
        }
        self.arrays[array].record_read_start(self.now);
        let token = self.arrays[array].confirmations.issue_token();
        self.commands.push_back((array, ArrayCommand::Confirm { token }));
        token
    }

    /// Takes the read cache's pin of an evicted entry. Retention at most doubles the cache, plus one burst of calls.
    pub(super) fn retain_evicted_entry(&mut self, key: EntryKey) {
        let (entry, cache_capacity) = (&self.sectors[key], self.config.read_cache_sectors);
        let home = entry.location.home;
        if entry.is_retained
            || entry.line.is_some()
            || !entry.has_body()
            || cache_capacity == 0
            || self.evicted_entry_count >= cache_capacity.saturating_add(self.config.max_open_operations)
        {
            return self.sectors.unpin(key);
        }
        self.evicted_entry_count += 1;
        self.sectors[key].is_retained = true;
        self.arrays[home].evicted_entries.keys.push(key);
        self.release_evicted_entries(home);
    }

    /// Call when `home` has confirmed, has changed its availability, or is restored.
    pub(super) fn release_evicted_entries(&mut self, home: usize) {
        let (token, count) = self.arrays[home].evicted_entries.confirmation.unwrap_or_default();
        if self.arrays[home].evicted_entries.keys.is_empty() || self.may_have_only_copy(home, token) {
            return;
        }
        let mut keys = mem::take(&mut self.arrays[home].evicted_entries.keys);
        let count = if self.has_restorable_bodies(home) { count } else { keys.len() };
        keys[..count].iter().for_each(|&key| self.sectors.prefetch_entry(key));
        for key in keys.drain(..count) {
            self.sectors[key].is_retained = false;
            self.sectors.unpin(key);
        }
        self.evicted_entry_count -= count;
        let batch_length = (self.config.read_cache_sectors
            / (EVICTION_BATCH_DIVISOR * self.layout.home_count()))
        .clamp(1, MAX_EVICTION_BATCH_LENGTH);
        let confirmation =
            (keys.len() >= batch_length).then(|| (self.request_quorum_confirmation(home), keys.len()));
        self.arrays[home].evicted_entries = EvictedEntries { keys, confirmation };
    }
}
