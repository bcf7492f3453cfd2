//! Sends dirty lines to their homes: on eviction, least recently written first (`journal/hot-sectors.md`).

use super::array::{ArrayWrites, WriteKind};
use super::header::encode_value;
use super::sectors::EntryKey;
use super::write_back_queue::WriteBackOrder;
use super::{MAX_BATCH_SECTORS, OperationId, SectorValue, VolumeState, VolumeVersion};
use crate::Cap;

/// Eviction starts when less than 1 / this of all lines, of a quota or of a reservation is left.
const HEADROOM_DIVISOR: usize = 8;

/// A write that needs a line pays for this many evictions. More than 1 restores the headroom, and a
/// bound keeps a successor, which finds every line dirty, from writing back all of it at once.
const EVICTIONS_PER_ALLOCATION: usize = 2;

#[derive(Default)]
pub(super) struct Eviction {
    /// The evictions that writes have paid for, and that have not started.
    credit: usize,
    /// The sum of `ArrayState::open_write_back_count`.
    open_count: usize,
    /// The lines whose load has failed since anything else has started an eviction.
    failed_load_count: usize,
}

impl<C> VolumeState<C> {
    /// Only a committed value may reach the home. An uncommitted one could be part of a batch whose
    /// other sectors are rolled back.
    pub(super) fn handle_line_commit(&mut self, key: EntryKey, value: SectorValue) {
        let version = value.version;
        let superseded = self.sectors[key].write_back_value.replace(value);
        self.sectors[key].has_home_copy = false;
        self.sectors.release_value(superseded);
        let home_value = self.sectors.take_home_value(key);
        self.sectors.release_value(home_value);
        self.queue_write_back(key, version);
        if self.sectors[key].is_write_through {
            self.corrupt_sectors.remove(crate::SectorIndex(self.sectors[key].sector));
            self.send_immediate_write_backs(self.sectors[key].location.home);
        }
    }

    pub(super) fn queue_write_back(&mut self, key: EntryKey, version: VolumeVersion) {
        self.dequeue_write_back(key);
        let entry = &mut self.sectors[key];
        let order = if entry.is_write_through {
            WriteBackOrder::Immediate
        } else {
            WriteBackOrder::Eviction(version)
        };
        entry.write_back_position =
            Some(self.arrays[entry.location.home].write_back_queue.insert_item((order, key)));
    }

    pub(super) fn prefetch_write_back_positions(&self, keys: impl Iterator<Item = EntryKey> + Clone) {
        let positions = keys.map(|key| &self.sectors[key]).filter_map(|entry| {
            Some((&self.arrays[entry.location.home].write_back_queue, entry.write_back_position.as_ref()?))
        });
        positions.clone().for_each(|(queue, position)| queue.prefetch_item(position));
        positions.for_each(|(queue, position)| queue.prefetch_neighbors(position));
    }

    pub(super) fn dequeue_write_back(&mut self, key: EntryKey) {
        let entry = &mut self.sectors[key];
        if let Some(position) = entry.write_back_position.take() {
            self.arrays[entry.location.home].write_back_queue.remove_item(position);
        }
    }

    /// Call when `home` may have become able to take a write-back.
    pub(super) fn resume_write_back(&mut self, home: usize) {
        self.send_immediate_write_backs(home);
        self.evict_lines();
    }

    fn send_immediate_write_backs(&mut self, home: usize) {
        while self.get_next_write_back(home) == Some(WriteBackOrder::Immediate) {
            self.write_back_batch(home, MAX_BATCH_SECTORS, |order| order == WriteBackOrder::Immediate);
        }
    }

    /// `None` if `home` has no line to write back, or cannot take one.
    fn get_next_write_back(&self, home: usize) -> Option<WriteBackOrder> {
        let (order, _) = self.arrays[home].write_back_queue.get_first_item()?;
        (self.is_home_ready(home) && !self.arrays[home].is_refusing && self.check_write_limit(home).is_ok())
            .then_some(order)
    }

    /// Call before a write takes its lines, or goes to its home for lack of one.
    pub(super) fn record_line_demand(&mut self, id: OperationId) {
        for index in 0..self.scheduler[id].targets.len() {
            let key = self.scheduler[id].targets[index].entry;
            let home = self.sectors[key].location.home;
            if self.needs_line(key) && (self.is_near_quota(home) || self.is_short_of_lines()) {
                self.eviction.credit += EVICTIONS_PER_ALLOCATION;
                self.evict_lines();
            }
        }
    }

    /// Open write-backs count toward the headroom. They may be to a silent home, so no write depends on them.
    fn is_short_of_lines(&self) -> bool {
        let headroom = self.layout.line_count() as usize / HEADROOM_DIVISOR;
        let needed_count = if self.lines.waiters.is_empty() { 1 } else { MAX_BATCH_SECTORS };
        let shared_count = self.lines.get_shared_count();
        shared_count < needed_count || shared_count + self.eviction.open_count < headroom
    }

    fn is_near_quota(&self, home: usize) -> bool {
        self.is_near_limit(home, self.lines.quota)
    }

    fn is_near_limit(&self, home: usize, limit: usize) -> bool {
        let array = &self.arrays[home];
        array.dirty_count >= array.open_write_back_count + limit - limit / HEADROOM_DIVISOR
    }

    pub(super) fn evict_lines(&mut self) {
        self.eviction.failed_load_count = 0;
        self.start_evictions();
    }

    /// Batches are small, so that none delays a commit on the signer's link. While a full batch's
    /// worth is unanswered, they are full, so that a high rate wakes the homes less often.
    fn start_evictions(&mut self) {
        let full_count = self.config.limits.entry_writes;
        loop {
            let is_pipeline_full = self.eviction.open_count >= full_count;
            let limit = if is_pipeline_full { full_count } else { self.config.write_back_batch_sectors };
            // A batch takes at most a quarter of a home's share, or it would reach the hot sectors.
            let share = self.layout.line_count() as usize / self.layout.home_count();
            let limit = limit.min(share / 4).clamp(1, MAX_BATCH_SECTORS);
            if self.eviction.credit < limit && self.lines.waiters.is_empty() {
                return;
            }
            let Some(home) = self.choose_home_to_evict() else {
                self.eviction.credit = 0;
                return;
            };
            self.eviction.credit = self.eviction.credit.saturating_sub(limit);
            self.write_back_batch(home, limit, |_| true);
        }
    }

    /// Of the homes that must give up lines, returns the one with the least recently written.
    fn choose_home_to_evict(&self) -> Option<usize> {
        let is_short = self.is_short_of_lines();
        // A waiting batch may need all of its home's reserved lines.
        let kept_count = if self.lines.waiters.is_empty() { self.lines.reserved_count } else { 0 };
        // A silent home must not fill the headroom with write-backs that never finish.
        let open_limit = self.config.limits.entry_writes.max(self.lines.reserved_count / HEADROOM_DIVISOR);
        (0..self.layout.home_count())
            .filter(|&home| self.is_near_quota(home) || is_short && self.is_near_limit(home, kept_count))
            .filter(|&home| {
                !Cap::OpenWriteBacks.mark_if(self.arrays[home].open_write_back_count >= open_limit)
            })
            .filter_map(|home| Some((self.get_next_write_back(home)?, home)))
            .min()
            .map(|(_, home)| home)
    }

    fn write_back_batch(&mut self, home: usize, limit: usize, is_due: impl Fn(WriteBackOrder) -> bool) {
        let mut writes = ArrayWrites::new();
        for _ in 0..Cap::WriteBackSectors.truncate(self.arrays[home].write_back_queue.len(), limit) {
            match self.arrays[home].write_back_queue.get_first_item() {
                Some((order, key)) if is_due(order) => self.add_write_back(key, &mut writes),
                _ => break,
            }
        }
        self.send_writes(home, writes);
    }

    /// Returns the home, which has now been sent the sector's newest committed value. That must be in memory.
    pub(super) fn write_back_sector(&mut self, key: EntryKey) -> usize {
        let home = self.sectors[key].location.home;
        if self.sectors[key].write_back_value.is_some() {
            let mut writes = ArrayWrites::new();
            self.add_write_back(key, &mut writes);
            self.send_writes(home, writes);
        }
        home
    }

    /// A line whose body is not in memory is loaded first, and `handle_line_load` continues.
    fn add_write_back(&mut self, key: EntryKey, writes: &mut ArrayWrites) {
        self.dequeue_write_back(key);
        let entry = &mut self.sectors[key];
        let location = entry.location;
        self.arrays[location.home].open_write_back_count += 1;
        self.eviction.open_count += 1;
        let Some(value) = entry.write_back_value.take() else {
            entry.is_loading_for_write_back = true;
            return self.start_background_load(key);
        };
        writes.push((location.index, Some(encode_value(entry.sector, &value, &self.zero_body))));
        self.add_open_write(location.home, key, WriteKind::WriteBack(value.version));
        self.counters.write_back_count += 1;
    }

    /// Closes the write-back of `version`, and queues another, unless the commit of a newer write does that.
    pub(super) fn repeat_write_back(&mut self, key: EntryKey, version: VolumeVersion) {
        self.close_write_back(self.sectors[key].location.home);
        let entry = &mut self.sectors[key];
        if entry.value.as_ref().is_some_and(|newest| newest.version == version) {
            (entry.write_back_value, entry.is_write_through) = (entry.value.clone(), true);
            self.queue_write_back(key, version);
        }
    }

    pub(super) fn close_write_back(&mut self, home: usize) {
        self.arrays[home].open_write_back_count -= 1;
        self.eviction.open_count -= 1;
    }

    /// Call after any load. It continues an eviction that waited for the line's body.
    pub(super) fn handle_line_load(&mut self, key: EntryKey) {
        if !std::mem::take(&mut self.sectors[key].is_loading_for_write_back) {
            // Eviction may have stopped at this line.
            if self.eviction.failed_load_count > 0 && self.sectors[key].write_back_value.is_some() {
                self.evict_lines();
            }
            return;
        }
        let home = self.sectors[key].location.home;
        self.close_write_back(home);
        if self.sectors[key].value.is_some() {
            self.write_back_sector(key);
            return self.evict_lines();
        }
        // The line is unreadable, so it keeps hiding the home's copy. Its next turn is after all others.
        self.queue_write_back(key, self.next_version);
        // Failures alone repeat each line once, or a waiting batch would have it read without a pause.
        self.eviction.failed_load_count += 1;
        if self.eviction.failed_load_count <= self.arrays[home].write_back_queue.len() {
            self.start_evictions();
        }
    }
}
