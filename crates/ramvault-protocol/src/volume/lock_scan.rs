//! Keeps a silent or paused home from delaying operations that do not need it.
//!
//! Letting the later operation pass would reorder the calls, so the earlier one fails. It has had no effect.

use std::collections::BTreeSet;
use std::time::Duration;

use super::sectors::EntryKey;
use super::{OperationId, VolumeError, VolumeState};
use crate::Timestamp;

/// A home is silent after 1 / this of `operation_timeout` without an answer, which a seal or a reconnection is not.
pub(super) const SILENCE_DIVISOR: u32 = 5;
const SCANS_PER_TIMEOUT: u32 = 20;
/// During a long pause, at most 1 / this of `max_open_operations` are admitted between two scans.
const ADMISSION_DIVISOR: usize = 8;

/// A scan visits each locked sector, which takes about a quarter of this. The next scan waits this long for each.
const INTERVAL_PER_SECTOR: Duration = Duration::from_micros(2);

/// One bit for each of the homes of one pass.
type HomeMask = u64;

impl<C> VolumeState<C> {
    pub(super) fn schedule_lock_scan(&mut self) {
        self.lock_scan_time
            .get_or_insert(self.now.saturating_add(self.config.operation_timeout / SCANS_PER_TIMEOUT));
    }

    /// Advances the clock between two of the driver's reads of its sockets. A scan that this makes due waits for the
    /// next read, because a home whose answers are unread only looks silent.
    pub(super) fn advance_clock_without_lock_scan(&mut self, now: Timestamp) {
        if let Some(time) = self.lock_scan_time.as_mut().filter(|time| **time > self.now) {
            *time = (*time).max(now.saturating_add(Duration::from_nanos(1)));
        }
        self.advance_clock(now);
    }

    /// Call for a new operation. It does not wait for the next scan if its predecessor's array is already reported.
    pub(super) fn record_if_delayed(&mut self, id: OperationId) {
        if self.recovery_deadline.is_some()
            && self.scheduler[id].recovering_array.is_none()
            && self.iter_stalled_entries(id).next().is_some()
        {
            self.delayed_operations.push(id);
        }
        // At a high rate, paused writes would take every remaining operation before the periodic scan.
        self.unchecked_weight += self.scheduler[id].weight;
        if self.unchecked_weight >= self.config.max_open_operations.div_ceil(ADMISSION_DIVISOR) {
            self.unchecked_weight = 0;
            if self.may_exceed_paused_write_limit() {
                self.lock_scan_time = Some(self.now);
            }
        }
    }

    /// Returns the entries whose locks `id` needs, and whose owners wait for a recovery.
    fn iter_stalled_entries(&self, id: OperationId) -> impl Iterator<Item = EntryKey> {
        self.iter_locked_entries(id).filter(move |&key| {
            self.scheduler[id].has_locks
                && self.sectors[key]
                    .lock_owner
                    .is_some_and(|owner| self.scheduler[owner].recovering_array.is_some())
        })
    }

    fn fail_stalled_predecessors(&mut self, id: OperationId) {
        for key in Vec::from_iter(self.iter_stalled_entries(id)) {
            let entry = &self.sectors[key];
            let queue = entry.lock_owner.into_iter().chain(entry.lock_waiters.iter().copied());
            for predecessor in Vec::from_iter(queue.take_while(|&other| other != id)) {
                if let Some(array) = self.scheduler[predecessor].recovering_array {
                    self.fail_operation(
                        predecessor,
                        VolumeError::Unavailable(self.explain_unavailability(array)),
                    );
                }
            }
        }
    }

    pub(super) fn scan_locks_if_due(&mut self) {
        while let Some(id) = self.delayed_operations.pop() {
            if self.scheduler.is_open(id) {
                self.fail_stalled_predecessors(id);
            }
        }
        if self.lock_scan_time.take_if(|time| *time <= self.now).is_none() {
            return;
        }
        let timeout = self.config.operation_timeout / SILENCE_DIVISOR;
        self.limit_paused_writes(timeout);
        let silent_homes = Vec::from_iter(
            (0..self.layout.home_count())
                .filter(|&home| self.arrays[home].is_refusing || self.is_home_stalled(home)),
        );
        for homes in silent_homes.chunks(HomeMask::BITS as usize) {
            for (id, home) in self.find_blocking_operations(homes) {
                let cause = self
                    .get_reported_cause(home)
                    .unwrap_or_else(|| self.describe_timeout_after(home, timeout));
                // It may be in `paused_writes`, which only the end of the pause would clear.
                self.scheduler.has_expired_waiters = true;
                self.fail_operation(id, VolumeError::Unavailable(cause));
            }
        }
        if self.scheduler.get_open_count() > 0 {
            self.schedule_lock_scan();
        }
        if !silent_homes.is_empty() {
            let sector_count =
                self.scheduler.iter().map(|(_, operation)| operation.targets.len() as u32).sum();
            let min_time = self.now.saturating_add(INTERVAL_PER_SECTOR * sector_count);
            self.lock_scan_time = self.lock_scan_time.map(|time| time.max(min_time));
        }
    }

    pub(super) fn iter_locked_entries(&self, id: OperationId) -> impl Iterator<Item = EntryKey> {
        let operation = &self.scheduler[id];
        operation.targets.iter().map(|target| target.entry).chain(operation.kept_entries.iter().copied())
    }

    /// Whether no write of the sector can be sent before its home answers.
    fn is_waiting_for_home(&self, key: EntryKey) -> bool {
        let entry = &self.sectors[key];
        let state = &self.arrays[entry.location.home];
        !state.is_attached
            || state.is_refusing
            || (entry.is_loading && entry.value.is_none() && entry.line.is_none())
            || (entry.last_write.array == entry.location.home && !self.is_committed(entry.last_write))
    }

    /// Whether `array` has paused at the spare limit for as long as a home may be silent.
    fn has_long_pause(&self, array: usize) -> bool {
        let timeout = self.config.operation_timeout / SILENCE_DIVISOR;
        self.arrays[array]
            .recovery
            .paused_since
            .is_some_and(|since| since.saturating_add(timeout) <= self.now)
    }

    /// Whether `home` has been silent, or paused at the spare limit, for longer than a seal or a reconnection takes.
    pub(super) fn is_home_stalled(&self, home: usize) -> bool {
        let timeout = self.config.operation_timeout / SILENCE_DIVISOR;
        self.has_long_pause(home)
            || self.arrays[home].silent_since.is_some_and(|since| since.saturating_add(timeout) <= self.now)
    }

    /// Returns the writes that have their locks, and wait for a line, a write window or the end of a pause.
    fn list_blocked_writes(&self) -> BTreeSet<OperationId> {
        self.arrays
            .iter()
            .flat_map(|state| state.paused_writes.iter().chain(state.window_waiters.values()))
            .chain(&self.lines.waiters)
            .copied()
            .collect()
    }

    /// Whether the sector's next write gets no line while its home commits nothing.
    fn is_waiting_for_line(&self, key: EntryKey, blocked_writes: &BTreeSet<OperationId>) -> bool {
        let entry = &self.sectors[key];
        let dirty_count = self.arrays[entry.location.home].dirty_count;
        self.needs_line(key)
            && (dirty_count >= self.lines.quota
                || (dirty_count >= self.lines.reserved_count && self.lines.get_shared_count() == 0)
                || entry.lock_owner.is_some_and(|owner| blocked_writes.contains(&owner)))
    }

    pub(super) fn get_paused_write_limit(&self) -> usize {
        self.config.max_open_operations.div_ceil(2)
    }

    fn may_exceed_paused_write_limit(&self) -> bool {
        self.scheduler.get_open_weight() > self.get_paused_write_limit()
            && ((0..self.layout.home_count()).any(|home| self.is_home_stalled(home))
                || self.has_long_pause(self.layout.cache_array()))
    }

    /// Fails the newest writes that wait for a stalled array, so that half of `max_open_operations` remain for others.
    fn limit_paused_writes(&mut self, timeout: Duration) {
        if !self.may_exceed_paused_write_limit() {
            return;
        }
        // Otherwise the lists would keep every write that has failed here until the next timeout.
        self.remove_closed_waiters();
        let (max_count, blocked_writes) = (self.get_paused_write_limit(), self.list_blocked_writes());
        let paused_cache = Some(self.layout.cache_array()).filter(|&cache| self.has_long_pause(cache));
        let find_paused_array = |id: OperationId| {
            let key = self.iter_locked_entries(id).find(|&key| {
                self.is_home_stalled(self.sectors[key].location.home)
                    && self.is_waiting_for_line(key, &blocked_writes)
            });
            // Any other write may still go directly to its home.
            let is_blocked = self
                .iter_locked_entries(id)
                .any(|key| self.sectors[key].lock_owner.is_some_and(|owner| blocked_writes.contains(&owner)));
            Some((
                id,
                key.map(|key| self.sectors[key].location.home).or(paused_cache.filter(|_| is_blocked))?,
            ))
        };
        let unsent_writes =
            self.scheduler.list_oldest_first().into_iter().filter(|&id| self.scheduler[id].has_locks);
        let mut weight = 0;
        let excess_writes = unsent_writes.filter_map(find_paused_array).skip_while(|&(id, _)| {
            weight += self.scheduler[id].weight;
            weight <= max_count
        });
        for (id, array) in Vec::from_iter(excess_writes) {
            let cause =
                self.get_reported_cause(array).unwrap_or_else(|| self.describe_timeout_after(array, timeout));
            self.expire_operation(id, VolumeError::Unavailable(cause));
        }
    }

    /// Returns the operations that wait for one of `homes`, and precede one that does not in the queue of another
    /// home's sector, each with that home and oldest first. It visits each queue position twice.
    fn find_blocking_operations(&self, homes: &[usize]) -> Vec<(OperationId, usize)> {
        let get_mask = |key: EntryKey| -> HomeMask {
            homes.binary_search(&self.sectors[key].location.home).map_or(0, |index| 1 << index)
        };
        let blocked_writes = self.list_blocked_writes();
        // By the key of the operation.
        let mut awaited_homes: Vec<HomeMask> = Vec::new();
        for (id, _) in self.scheduler.iter() {
            let keys = self.iter_locked_entries(id).filter(|&key| {
                self.is_waiting_for_home(key) || self.is_waiting_for_line(key, &blocked_writes)
            });
            awaited_homes.resize(id.key as usize, 0);
            awaited_homes.push(keys.fold(0, |mask, key| mask | get_mask(key)));
        }
        let mut blocked_homes: Vec<HomeMask> = vec![0; awaited_homes.len()];
        for (owner, _) in self.scheduler.iter() {
            for key in
                self.iter_locked_entries(owner).filter(|&key| self.sectors[key].lock_owner == Some(owner))
            {
                let (other_homes, mut shared_homes) = (!get_mask(key), HomeMask::MAX);
                for id in self.sectors[key].lock_waiters.iter().rev().chain([&owner]) {
                    let awaited = awaited_homes[id.key as usize];
                    blocked_homes[id.key as usize] |= awaited & !shared_homes & other_homes;
                    shared_homes &= awaited;
                }
            }
        }
        Vec::from_iter(self.scheduler.list_oldest_first().into_iter().filter_map(|id| {
            let mask = blocked_homes[id.key as usize];
            (mask != 0).then(|| (id, homes[mask.trailing_zeros() as usize]))
        }))
    }
}
