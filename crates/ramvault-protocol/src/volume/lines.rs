//! Which sector has which line: allocation and release.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use super::array::{ArrayWrites, WriteKind};
use super::sectors::EntryKey;
use super::{MAX_BATCH_SECTORS, OperationId, VolumeLayout, VolumeState, VolumeVersion};
use crate::{SectorIndex, Timestamp};

/// A retry of the line waiters runs this many at a time, and a partial one ends once this many have found no line.
const RETRY_CHUNK_LENGTH: usize = 64;
/// A retry of all waiters delays the next such retry by this for each waiter, which is ten times its cost.
const FULL_RETRY_INTERVAL_PER_WAITER: Duration = Duration::from_micros(2);

/// The open operations, for which the homes' commands may be held back to fill batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    pub operation_count: usize,
    /// The loads and direct writes. Writes to the cache array fill no home's batch.
    pub home_count: usize,
}

pub(super) struct LinePool {
    /// Includes lines whose release is uncommitted: the cache array commits it before any reuse.
    pub free_lines: Vec<SectorIndex>,
    /// For each line, the sector that had it last.
    last_sectors: Vec<u32>,
    /// The lines in use.
    pub dirty_count: usize,
    /// Writes that can go nowhere but to the cache array, and found no line.
    pub waiters: VecDeque<OperationId>,
    pub should_wake_waiters: bool,
    full_retry_time: Timestamp,
    /// Whether the last retry has left out waiters, which may need only the lines of another home.
    has_skipped_waiters: bool,
    pub quota: usize,
    /// How many lines are reserved for each home.
    pub reserved_count: usize,
    /// The free lines that are reserved for some home.
    free_reserved_count: usize,
}

impl LinePool {
    pub fn new(layout: &VolumeLayout) -> Self {
        let reserved_count = layout.compute_reserved_line_count();
        Self {
            free_lines: Vec::new(),
            last_sectors: vec![0; layout.line_count() as usize],
            dirty_count: 0,
            waiters: VecDeque::new(),
            full_retry_time: Timestamp::ZERO,
            has_skipped_waiters: false,
            should_wake_waiters: false,
            quota: layout.compute_line_quota(),
            reserved_count,
            free_reserved_count: reserved_count * layout.home_count(),
        }
    }

    pub fn get_retry_deadline(&self) -> Option<Timestamp> {
        self.has_skipped_waiters.then_some(self.full_retry_time)
    }

    /// The free lines that any home may take.
    pub fn get_shared_count(&self) -> usize {
        self.free_lines.len().saturating_sub(self.free_reserved_count)
    }
}

impl<C> VolumeState<C> {
    /// Whether a write of the sector to the cache array would take a free line.
    pub(super) fn needs_line(&self, key: EntryKey) -> bool {
        self.sectors[key].line.is_none()
    }

    /// A batch needs each home to be below its quota, and may then exceed it. It never takes a line that is
    /// reserved for another home.
    pub(super) fn has_lines_for(&self, id: OperationId) -> bool {
        let keys = self.scheduler[id].targets.iter().map(|target| target.entry);
        let homes = keys.filter(|&key| self.needs_line(key)).map(|key| self.sectors[key].location.home);
        // Freed lines go to the waiters first.
        if self.lines.should_wake_waiters && !self.lines.waiters.is_empty() {
            return homes.count() == 0;
        }
        let mut shared_count = self.lines.get_shared_count();
        for (index, home) in homes.clone().enumerate() {
            let dirty_count = self.arrays[home].dirty_count;
            let earlier_count = homes.clone().take(index).filter(|&other| other == home).count();
            let is_shared = dirty_count + earlier_count >= self.lines.reserved_count;
            if index >= self.lines.free_lines.len()
                || dirty_count >= self.lines.quota
                || (is_shared && shared_count == 0)
            {
                return false;
            }
            shared_count -= usize::from(is_shared);
        }
        true
    }

    /// It is empty while a write waits for a line, because the backlog then waits for the homes' commands.
    pub fn get_backlog(&self) -> Backlog {
        if !self.lines.waiters.is_empty() {
            return Backlog::default();
        }
        let home_count = self.open_load_count + self.direct_operation_count;
        Backlog { operation_count: self.get_open_operation_count(), home_count }
    }

    pub fn get_line_waiter_count(&self) -> usize {
        self.lines.waiters.len()
    }

    pub(super) fn wait_for_lines(&mut self, id: OperationId) {
        self.scheduler[id].is_waiting_for_lines = true;
        self.scheduler.block(id);
        self.lines.waiters.push_back(id);
        self.evict_lines();
    }

    /// Retries the writes that wait for a line, oldest first, if one has been freed. That is too slow to follow each
    /// commit, so it runs at the latest when the outputs are polled.
    pub fn wake_line_waiters(&mut self) {
        let is_full_retry = self.lines.full_retry_time <= self.now;
        if !(mem::take(&mut self.lines.should_wake_waiters)
            || (is_full_retry && self.lines.has_skipped_waiters))
        {
            return;
        }
        let mut waiters = mem::take(&mut self.lines.waiters);
        while !waiters.is_empty() && (is_full_retry || self.lines.waiters.len() < RETRY_CHUNK_LENGTH) {
            waiters.drain(..waiters.len().min(RETRY_CHUNK_LENGTH)).for_each(|id| self.scheduler.wake(id));
            self.run_woken_operations();
        }
        self.lines.has_skipped_waiters = !waiters.is_empty();
        self.lines.waiters.drain(..).rev().for_each(|id| waiters.push_front(id));
        if is_full_retry {
            self.lines.full_retry_time =
                self.now.saturating_add(FULL_RETRY_INTERVAL_PER_WAITER * waiters.len() as u32);
        }
        self.lines.waiters = waiters;
    }

    /// Gives each target a line. The caller must send them all in the cache array's next entry.
    pub(super) fn allocate_lines(&mut self, id: OperationId) {
        for index in 0..self.scheduler[id].targets.len() {
            let key = self.scheduler[id].targets[index].entry;
            if self.needs_line(key) {
                let line = self.lines.free_lines.pop().expect("has_lines_for found a free line");
                self.assign_line(key, line);
            }
        }
    }

    pub(super) fn assign_line(&mut self, key: EntryKey, line: SectorIndex) {
        self.sectors.pin(key);
        self.sectors.replace_line(key, Some(line));
        self.lines.last_sectors[line.0 as usize] = self.sectors[key].sector;
        let dirty_count = &mut self.arrays[self.sectors[key].location.home].dirty_count;
        self.lines.free_reserved_count -= usize::from(*dirty_count < self.lines.reserved_count);
        *dirty_count += 1;
        self.lines.dirty_count += 1;
    }

    pub(super) fn find_line_sector(&self, line: SectorIndex) -> Option<u32> {
        let sector = self.lines.last_sectors[line.0 as usize];
        (self.sectors[self.sectors.find_key(sector)?].line == Some(line)).then_some(sector)
    }

    /// The home has committed `version`. If the sector was not written again, its line is redundant. It is
    /// discarded at once, because a successor could not tell it from a dirty one.
    pub(super) fn release_line(&mut self, key: EntryKey, version: VolumeVersion, releases: &mut ArrayWrites) {
        if self.needs_line(key)
            || self.sectors[key].value.as_ref().is_none_or(|value| value.version != version)
        {
            return;
        }
        let dirty_count = &mut self.arrays[self.sectors[key].location.home].dirty_count;
        *dirty_count -= 1;
        self.lines.free_reserved_count += usize::from(*dirty_count < self.lines.reserved_count);
        self.lines.dirty_count -= 1;
        let cache = self.layout.cache_array();
        let line = self.sectors.replace_line(key, None).expect("the sector has a line");
        self.sectors[key].release_token = self.get_next_position(cache).token;
        self.add_open_write(cache, key, WriteKind::Release);
        self.sectors.unpin(key);
        self.counters.release_count += 1;
        self.lines.free_lines.push(line);
        releases.push((line, None));
        if releases.len() == MAX_BATCH_SECTORS {
            self.send_writes(cache, mem::take(releases));
        }
    }
}
