//! Delays the release of a clean line until a write needs a line (journal/line-reuse.md).
//!
//! The discard and the write then share an entry, in which the array writer keeps only the write.
//! Every release still goes through `release_line_if_clean`, so the delay affects no safety rule.

use super::array::ArrayWrites;
use super::prefetch::PREFETCH_DISTANCE;
use super::sectors::EntryKey;
use super::{OperationId, VolumeState, VolumeVersion};
use crate::Timestamp;

/// A clean line waits for at most `write_back_delay` divided by this.
const REUSE_DELAY_DIVISOR: u32 = 8;

/// A line whose value the home has committed. It pins its entry.
pub(super) struct CleanLine {
    pub due_time: Timestamp,
    key: EntryKey,
    version: VolumeVersion,
}

impl<C> VolumeState<C> {
    /// The home has committed `version` of the sector.
    pub(super) fn handle_home_commit(
        &mut self,
        key: EntryKey,
        version: VolumeVersion,
        releases: &mut ArrayWrites,
    ) {
        if self.sectors[key].line.is_some() && self.should_delay_release(self.sectors[key].location.home) {
            self.sectors.pin(key);
            let due_time = self.now.saturating_add(self.config.write_back_delay / REUSE_DELAY_DIVISOR);
            self.lines.clean_lines.push_back(CleanLine { due_time, key, version });
        } else {
            self.release_line_if_clean(key, version, releases);
        }
    }

    /// Only while writes arrive to reuse the line, and none of them is short of lines.
    fn should_delay_release(&self, home: usize) -> bool {
        let line_count = self.layout.line_count().unwrap_or(0) as usize;
        (self.config.line_reuse_rate..=self.config.direct_write_rate)
            .contains(&self.write_rate.get_sectors_per_second(self.now))
            && self.lines.waiters.is_empty()
            && self.lines.free_lines.len() > line_count / 16
            && self.arrays[home].line_count < self.lines.quota - self.lines.quota / 8
    }

    /// Releases one clean line for each line that the operation is about to allocate.
    pub(super) fn release_lines_for(&mut self, id: OperationId) {
        let targets = self.scheduler[id].targets.iter();
        let needed_count = targets.filter(|target| self.sectors[target.entry].line.is_none()).count();
        let free_count = self.lines.free_lines.len() + needed_count;
        self.release_clean_lines(|volume, _| volume.lines.free_lines.len() < free_count);
    }

    /// Releases the oldest clean lines while `should_release` holds.
    pub(super) fn release_clean_lines(&mut self, should_release: impl Fn(&Self, &CleanLine) -> bool) {
        let mut releases = ArrayWrites::new();
        while self.lines.clean_lines.front().is_some_and(|line| should_release(self, line))
            && let Some(CleanLine { key, version, .. }) = self.lines.clean_lines.pop_front()
        {
            if let Some(later) = self.lines.clean_lines.get(PREFETCH_DISTANCE) {
                self.sectors.prefetch_entry(later.key);
            }
            self.release_line_if_clean(key, version, &mut releases);
            self.sectors.unpin(key);
        }
        self.send_releases(releases);
    }
}
