//! Chooses between the cache array and the home for each write.

use std::time::Duration;

use super::sectors::{EntryKey, WritePosition};
use super::{OperationId, VolumeError, VolumeState, WriteRouting};
use crate::Timestamp;

const RATE_WINDOWS_PER_SECOND: u64 = 100;
const RATE_WINDOW: Duration = Duration::from_millis(1_000 / RATE_WINDOWS_PER_SECOND);
/// A backlog that lasts this long keeps writes direct for `BULK_HOLD_TIME`, which lets the lines drain.
const BACKLOG_DURATION: Duration = Duration::from_millis(100);
const BULK_HOLD_TIME: Duration = Duration::from_millis(500);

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
}

impl BacklogMeter {
    pub fn record_backlog(&mut self, now: Timestamp) {
        if now >= self.end {
            self.start = now;
        }
        self.end = now + BACKLOG_DURATION / 2;
        if now >= self.start + BACKLOG_DURATION {
            self.bulk_deadline = now + BULK_HOLD_TIME;
        }
    }
}

impl<C> VolumeState<C> {
    /// Returns the array that takes the write now, or blocks the operation and returns `None`.
    pub(super) fn choose_array(&mut self, id: OperationId) -> Result<Option<usize>, VolumeError> {
        self.scheduler[id].is_waiting_for_lines = false;
        let targets = &self.scheduler[id].targets;
        // The operation may have waited since its admission. A refusal now is still certain.
        self.check_availability(self.layout.deciding_array())?;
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
        if !self.has_lines_for(id) {
            self.wait_for_lines(id);
            return Ok(None);
        }
        Ok(Some(cache))
    }

    /// The backlog includes direct writes. Otherwise a closed loop would refill the cache array's queue
    /// as fast as it drains, and stay at that array's rate.
    pub(super) fn is_bulk_load(&self) -> bool {
        self.config.write_routing == WriteRouting::Automatic
            && (self.sent_operation_count >= self.config.direct_write_backlog
                || self.now < self.backlog.bulk_deadline
                || self.write_rate.get_sectors_per_second(self.now) > self.config.direct_write_rate)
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
                    || !self.lines.waiters.is_empty()
                    || !self.has_lines_for(id)
            }
        }
    }
}
