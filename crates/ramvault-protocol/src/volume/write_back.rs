//! The life of a line: allocation, write-back to the home, and release.

use std::collections::VecDeque;
use std::mem;

use super::array::{ArrayWrites, WriteKind};
use super::header::encode_value;
use super::line_reuse::CleanLine;
use super::sectors::EntryKey;
use super::{MAX_BATCH_SECTORS, OperationId, SectorValue, VolumeLayout, VolumeState, VolumeVersion};
use crate::{Cap, SectorIndex, Timestamp};

/// Timed write-backs are spaced so that all homes can have a turn within this fraction of
/// `write_back_delay`. Lines fall due that much earlier.
const ROUNDS_PER_DELAY: u32 = 16;

pub(super) struct LinePool {
    /// Includes lines whose release is uncommitted: the cache array commits it before any reuse.
    pub free_lines: Vec<SectorIndex>,
    pub used_count: usize,
    /// Oldest first. They count as used.
    pub clean_lines: VecDeque<CleanLine>,
    /// Writes that can go nowhere but to the cache array, and found no line.
    pub waiters: Vec<OperationId>,
    /// When the next timed write-back starts.
    pub write_back_deadline: Option<Timestamp>,
    /// The earliest start of the next timed write-back, which spreads the homes over time.
    pub next_turn: Timestamp,
    pub quota: usize,
    /// How many lines are reserved for each home.
    reserved_count: usize,
    /// The free lines that are reserved for some home.
    free_reserved_count: usize,
    /// A home whose queue is this long writes back without waiting: three quarters of its share.
    pressure_threshold: usize,
    /// Homes whose queue reached the threshold during the current commit event.
    pressured_homes: Vec<usize>,
}

impl LinePool {
    pub fn new(layout: &VolumeLayout) -> Self {
        let (quota, reserved_count) = (layout.compute_line_quota(), layout.compute_reserved_line_count());
        let share = layout.line_count().unwrap_or(0) as usize / layout.home_count();
        Self {
            free_lines: Vec::new(),
            used_count: 0,
            clean_lines: VecDeque::new(),
            waiters: Vec::new(),
            write_back_deadline: None,
            next_turn: Timestamp::ZERO,
            quota,
            reserved_count,
            free_reserved_count: reserved_count * layout.home_count(),
            pressure_threshold: (share * 3 / 4).max(1),
            pressured_homes: Vec::new(),
        }
    }
}

impl<C> VolumeState<C> {
    /// Starts the write-back of every committed line, for a signer that is about to exit. It is
    /// done when `is_idle` holds. Skipping it is safe: the successor loads the lines.
    pub fn start_write_back(&mut self, now: Timestamp) {
        self.advance_clock(now);
        self.release_clean_lines(|_, _| true);
        for home in 0..self.layout.home_count() {
            while self.get_write_back_due_time(home).is_some() {
                self.write_back_batch(home);
            }
        }
    }

    /// A batch needs each home to be below its quota, and may then exceed it. It never takes a line that is
    /// reserved for another home.
    pub(super) fn has_lines_for(&self, id: OperationId) -> bool {
        let entries = self.scheduler[id].targets.iter().map(|target| &self.sectors[target.entry]);
        let homes = entries.filter(|entry| entry.line.is_none()).map(|entry| entry.location.home);
        let mut shared_count = self.lines.free_lines.len().saturating_sub(self.lines.free_reserved_count);
        for (index, home) in homes.clone().enumerate() {
            let line_count = self.arrays[home].line_count;
            let earlier_count = homes.clone().take(index).filter(|&other| other == home).count();
            let is_shared = line_count + earlier_count >= self.lines.reserved_count;
            if index >= self.lines.free_lines.len()
                || line_count >= self.lines.quota
                || (is_shared && shared_count == 0)
            {
                return false;
            }
            shared_count -= usize::from(is_shared);
        }
        true
    }

    pub(super) fn wait_for_lines(&mut self, id: OperationId) {
        self.scheduler[id].is_waiting_for_lines = true;
        self.scheduler.block(id);
        self.lines.waiters.push(id);
        if self.lines.waiters.len() == 1 {
            self.start_write_back(self.now);
        }
    }

    pub(super) fn wake_line_waiters(&mut self) {
        for id in self.lines.waiters.drain(..) {
            self.scheduler.wake(id);
        }
    }

    pub(super) fn get_or_allocate_line(&mut self, key: EntryKey) -> SectorIndex {
        self.sectors[key].line.unwrap_or_else(|| {
            let line = self.lines.free_lines.pop().expect("has_lines_for found a free line");
            self.assign_line(key, line);
            line
        })
    }

    pub(super) fn assign_line(&mut self, key: EntryKey, line: SectorIndex) {
        self.sectors.pin(key);
        self.sectors[key].line = Some(line);
        let line_count = &mut self.arrays[self.sectors[key].location.home].line_count;
        self.lines.free_reserved_count -= usize::from(*line_count < self.lines.reserved_count);
        *line_count += 1;
        self.lines.used_count += 1;
    }

    /// Only a committed value may reach the home. An uncommitted one could be part of a batch whose
    /// other sectors are rolled back.
    pub(super) fn handle_line_commit(&mut self, key: EntryKey, value: SectorValue) {
        let delay = self.config.write_back_delay;
        self.queue_write_back(key, value, self.now.saturating_add(delay - delay / ROUNDS_PER_DELAY));
        let home = self.sectors[key].location.home;
        if self.is_under_pressure(home) {
            self.lines.pressured_homes.push(home);
        } else {
            self.schedule_write_back(home);
        }
    }

    pub(super) fn queue_write_back(&mut self, key: EntryKey, value: SectorValue, due_time: Timestamp) {
        let superseded = self.sectors[key].write_back_value.replace(value);
        self.sectors.release_value(superseded);
        if !mem::replace(&mut self.sectors[key].is_queued_for_write_back, true) {
            self.sectors.pin(key);
            self.arrays[self.sectors[key].location.home].write_back_queue.push_back((due_time, key));
        }
    }

    /// A lasting bulk load counts, because a sector cannot be written directly while it has a line. It
    /// writes back one batch at a time, since all lines at once would add to the overload.
    fn is_under_pressure(&self, home: usize) -> bool {
        let array = &self.arrays[home];
        !self.lines.waiters.is_empty()
            || self.is_lasting_bulk_load() && array.commits.has_reached(array.write_back_token)
            || array.write_back_queue.len() >= self.lines.pressure_threshold
    }

    /// Runs after a whole commit event, so that its lines share batches.
    pub(super) fn relieve_line_pressure(&mut self) {
        while let Some(home) = self.lines.pressured_homes.pop() {
            self.resume_write_back(home);
        }
    }

    /// Call when `home` may have become able to take a write-back.
    pub(super) fn resume_write_back(&mut self, home: usize) {
        while self.get_write_back_due_time(home).is_some() && self.is_under_pressure(home) {
            self.write_back_batch(home);
        }
        self.schedule_write_back(home);
    }

    /// When the oldest line of `home` is due; `None` if it has none or cannot take a write-back.
    fn get_write_back_due_time(&self, home: usize) -> Option<Timestamp> {
        let &(due_time, _) = self.arrays[home].write_back_queue.front()?;
        (self.is_home_ready(home) && !self.arrays[home].is_refusing && self.check_write_limit(home).is_ok())
            .then_some(due_time)
    }

    fn schedule_write_back(&mut self, home: usize) {
        if let Some(due_time) = self.get_write_back_due_time(home) {
            let start = due_time.max(self.lines.next_turn);
            self.lines.write_back_deadline = Some(self.lines.write_back_deadline.unwrap_or(start).min(start));
        }
    }

    /// Gives each elapsed turn to the home with the oldest line.
    pub(super) fn run_timed_write_back(&mut self) {
        let home_count = self.layout.home_count();
        let turn_duration = self.config.write_back_delay / (ROUNDS_PER_DELAY * home_count as u32);
        while self.lines.write_back_deadline.is_some_and(|deadline| deadline <= self.now) {
            let oldest =
                (0..home_count).filter_map(|home| Some((self.get_write_back_due_time(home)?, home))).min();
            self.lines.write_back_deadline = oldest.map(|(due_time, _)| due_time.max(self.lines.next_turn));
            if let (Some((_, home)), Some(start)) = (oldest, self.lines.write_back_deadline)
                && start <= self.now
            {
                while self.get_write_back_due_time(home).is_some_and(|due_time| due_time <= self.now) {
                    self.write_back_batch(home);
                }
                self.lines.next_turn = start.saturating_add(turn_duration);
            }
        }
    }

    /// Sends the oldest lines of `home`, due or not: a fuller batch costs no more wakeups.
    fn write_back_batch(&mut self, home: usize) {
        let limit = self.config.write_back_batch_sectors.clamp(1, MAX_BATCH_SECTORS);
        let mut writes = ArrayWrites::with_capacity(
            Cap::WriteBackSectors.truncate(self.arrays[home].write_back_queue.len(), limit),
        );
        for &(_, key) in self.arrays[home].write_back_queue.iter().take(limit) {
            self.sectors.prefetch_entry(key);
        }
        while writes.len() < limit
            && let Some((_, key)) = self.arrays[home].write_back_queue.pop_front()
        {
            self.sectors[key].is_queued_for_write_back = false;
            self.add_write_back(key, &mut writes);
            self.sectors.unpin(key);
        }
        self.send_writes(home, writes);
        self.arrays[home].write_back_token = self.arrays[home].commits.get_last_token();
    }

    /// Returns the home, which has now been sent the sector's newest committed value.
    pub(super) fn write_back_sector(&mut self, key: EntryKey) -> usize {
        let home = self.sectors[key].location.home;
        let mut writes = ArrayWrites::new();
        self.add_write_back(key, &mut writes);
        self.send_writes(home, writes);
        home
    }

    fn add_write_back(&mut self, key: EntryKey, writes: &mut ArrayWrites) {
        let entry = &mut self.sectors[key];
        if let Some(value) = entry.write_back_value.take() {
            let location = entry.location;
            writes.push((location.index, Some(encode_value(entry.sector, &value, &self.zero_body))));
            self.add_open_write(location.home, key, WriteKind::Home(value.version));
            self.counters.write_back_count += 1;
        }
    }

    /// The home has committed `version`. If the sector was not written again, its line is redundant.
    pub(super) fn release_line_if_clean(
        &mut self,
        key: EntryKey,
        version: VolumeVersion,
        releases: &mut ArrayWrites,
    ) {
        let entry = &mut self.sectors[key];
        let is_clean = entry.value.as_ref().is_some_and(|value| value.version == version);
        let Some(line) = entry.line.take_if(|_| is_clean) else {
            return;
        };
        let home = entry.location.home;
        self.arrays[home].line_count -= 1;
        self.lines.free_reserved_count +=
            usize::from(self.arrays[home].line_count < self.lines.reserved_count);
        self.lines.used_count -= 1;
        self.lines.free_lines.push(line);
        self.counters.release_count += 1;

        let cache = self.layout.get_deciding_array(home);
        self.sectors[key].release_token = self.get_next_position(cache).token;
        self.add_open_write(cache, key, WriteKind::Release);
        self.sectors.unpin(key);
        releases.push((line, None));
        if releases.len() == MAX_BATCH_SECTORS {
            self.send_releases(mem::take(releases));
        }
    }

    pub(super) fn send_releases(&mut self, releases: ArrayWrites) {
        if let Some(cache) = self.layout.cache_array().filter(|_| !releases.is_empty()) {
            self.send_writes(cache, releases);
            self.wake_line_waiters();
        }
    }
}
