//! Chooses between the cache array and the home for each write.

use std::time::Duration;

use super::sectors::{EntryKey, WritePosition};
use super::{OperationId, VolumeError, VolumeState, WriteRouting};
use crate::{Cap, Timestamp};

const RATE_WINDOWS_PER_SECOND: u64 = 100;
const RATE_WINDOW: Duration = Duration::from_millis(1_000 / RATE_WINDOWS_PER_SECOND);
/// A rate or a backlog that lasts this long keeps writes direct for a hold time, which lets the lines
/// drain. Draining costs the cache array more than it saves at first, so a backlog gets time to clear.
const HIGH_RATE_DURATION: Duration = Duration::from_millis(100);
const BACKLOG_DURATION: Duration = Duration::from_millis(500);
/// A shorter interruption does not end a backlog.
const MAX_BACKLOG_GAP: Duration = Duration::from_millis(50);
/// The hold time doubles while the backlog returns within twice `MIN_HOLD_TIME` of its end.
const MIN_HOLD_TIME: Duration = Duration::from_millis(500);
const MAX_HOLD_TIME: Duration = Duration::from_secs(8);

/// The rate at which callers write sectors, over the current window or the previous one.
#[derive(Default)]
pub(super) struct RateMeter {
    window_end: Timestamp,
    current_count: u64,
    previous_count: u64,
}

impl RateMeter {
    pub fn add_sectors(&mut self, now: Timestamp, sector_count: u64) {
        if now >= self.window_end {
            self.previous_count = if now < self.window_end + RATE_WINDOW { self.current_count } else { 0 };
            self.current_count = 0;
            self.window_end = now + RATE_WINDOW;
        }
        self.current_count += sector_count;
    }

    pub fn get_sectors_per_second(&self, now: Timestamp) -> u64 {
        if now >= self.window_end + RATE_WINDOW {
            return 0;
        }
        self.current_count.max(self.previous_count) * RATE_WINDOWS_PER_SECOND
    }
}

/// Tells a backlog that persists from one that a stall has left.
#[derive(Default)]
pub(super) struct BacklogMeter {
    start: Timestamp,
    /// A later backlog is a new one.
    end: Timestamp,
    bulk_deadline: Timestamp,
    hold_time: Duration,
}

impl BacklogMeter {
    fn record_backlog(&mut self, now: Timestamp, min_duration: Duration) {
        if now >= self.end {
            self.start = now;
        }
        self.end = now + MAX_BACKLOG_GAP;
        if now >= self.start.max(self.bulk_deadline) + min_duration {
            let is_repeated = now < self.bulk_deadline + 2 * MIN_HOLD_TIME;
            self.hold_time =
                (self.hold_time * 2 * u32::from(is_repeated)).clamp(MIN_HOLD_TIME, MAX_HOLD_TIME);
            self.bulk_deadline = now + self.hold_time;
        }
    }
}

impl<C> VolumeState<C> {
    /// Returns the array that takes the write now, or blocks the operation and returns `None`.
    pub(super) fn choose_array(&mut self, id: OperationId) -> Result<Option<usize>, VolumeError> {
        self.scheduler[id].is_waiting_for_lines = false;
        let targets = &self.scheduler[id].targets;
        // The operation may have waited since its admission. A refusal now is still certain.
        self.check_availability(self.get_deciding_array(id))?;
        for target in targets {
            self.check_availability(self.sectors[target.entry].location.home)?;
        }
        let Some(cache) = self.layout.cache_array().filter(|&cache| !self.should_write_directly(id, cache))
        else {
            let home = self.sectors[targets[0].entry].location.home;
            return self.check_write_limit(home).map(|()| Some(home));
        };

        self.check_write_limit(cache)?;
        for target in targets.iter().filter(|target| target.is_discard) {
            self.check_write_limit(self.sectors[target.entry].location.home)?;
        }
        // Only one array orders commits. Sent now, the line could commit without the direct write
        // whose version it expects.
        if let Some(position) =
            targets.iter().find_map(|target| self.get_open_direct_write(target.entry, cache))
        {
            self.wait_for_commit(position, id);
            return Ok(None);
        }
        if Cap::CacheLines.mark_if(!self.has_lines_for(id)) {
            self.wait_for_lines(id);
            return Ok(None);
        }
        Ok(Some(cache))
    }

    /// Open direct writes do not count. They wait for their batches, so a load that the cache array can
    /// carry would never return to it.
    fn has_cache_backlog(&self) -> bool {
        let get_backlog = |cache: usize| self.arrays[cache].get_open_write_count();
        self.layout.cache_array().is_some_and(|cache| {
            Cap::DirectWriteBacklog.mark_if(get_backlog(cache) >= self.config.direct_write_backlog)
        })
    }

    fn has_high_write_rate(&self) -> bool {
        self.write_rate.get_sectors_per_second(self.now) > self.config.direct_write_rate
    }

    pub(super) fn record_write_load(&mut self, sector_count: usize) {
        self.write_rate.add_sectors(self.now, sector_count as u64);
        if self.has_high_write_rate() {
            self.backlog.record_backlog(self.now, HIGH_RATE_DURATION);
        } else if self.has_cache_backlog() {
            self.backlog.record_backlog(self.now, BACKLOG_DURATION);
        }
    }

    pub(super) fn is_lasting_bulk_load(&self) -> bool {
        self.config.write_routing == WriteRouting::Automatic && self.now < self.backlog.bulk_deadline
    }

    fn is_bulk_load(&self) -> bool {
        self.is_lasting_bulk_load()
            || self.config.write_routing == WriteRouting::Automatic
                && (self.has_cache_backlog() || self.has_high_write_rate())
    }

    /// A sequential write never reuses its line, and enough of them fill the homes' batches.
    fn is_deep_scan(&self, sector: u32) -> bool {
        let is_being_written = |key| !self.is_committed(self.sectors[key].last_write);
        self.scheduler.get_open_count() >= self.config.direct_write_backlog / 2
            && self.sectors.find_key(sector.wrapping_sub(1)).is_some_and(is_being_written)
    }

    fn get_open_direct_write(&self, key: EntryKey, cache: usize) -> Option<WritePosition> {
        Some(self.sectors[key].last_write).filter(|&write| write.array != cache && !self.is_committed(write))
    }

    fn should_write_directly(&self, id: OperationId, cache: usize) -> bool {
        let [target] = &self.scheduler[id].targets[..] else {
            return false;
        };
        // Until its release commits, a successor would load the line, which would hide the write.
        let entry = &self.sectors[target.entry];
        if entry.line.is_some() || !self.arrays[cache].commits.has_reached(entry.release_token) {
            return false;
        }
        match self.config.write_routing {
            WriteRouting::AlwaysCache => false,
            WriteRouting::AlwaysDirect => true,
            // A discard waits for its home in any case, and so would a write behind a direct one.
            WriteRouting::Automatic => {
                target.is_discard
                    || self.get_open_direct_write(target.entry, cache).is_some()
                    || self.is_bulk_load()
                    || self.is_deep_scan(entry.sector)
                    || !self.lines.waiters.is_empty()
                    || !self.has_lines_for(id)
            }
        }
    }
}
