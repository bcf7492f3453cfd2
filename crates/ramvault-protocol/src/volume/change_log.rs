//! Which sectors this attachment has changed, so that a migration or an incremental scan visits no others.

use std::collections::{BTreeMap, VecDeque};

use super::location_set::LocationSet;
use super::sectors::EntryKey;
use super::{HomeLocation, VolumeLayout, VolumeState, VolumeVersion};

/// Beyond this, the oldest two intervals merge. Each takes one bit per sector.
const MAX_INTERVAL_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct ChangeLog {
    /// Ascending. Each has the sectors that were written from its version on, and before the next interval's. Empty
    /// until the first snapshot.
    intervals: VecDeque<(VolumeVersion, LocationSet)>,
    /// Ascending. The sectors that were stored under an earlier version, each with the version of that moment.
    restores: Vec<(VolumeVersion, u32)>,
}

impl ChangeLog {
    pub fn start_interval(&mut self, layout: &VolumeLayout, next_version: VolumeVersion) {
        if self.intervals.back().is_some_and(|&(start, _)| start == next_version) {
            return;
        }
        if self.intervals.len() == MAX_INTERVAL_COUNT
            && let Some((_, second)) = self.intervals.remove(1)
        {
            self.intervals[0].1.add_all(&second);
        }
        self.intervals.push_back((next_version, LocationSet::new_empty(layout)));
    }

    /// Returns the sectors that were restored from `since` on, whose own versions are older.
    pub fn iter_restored_sectors(&self, since: VolumeVersion) -> impl Iterator<Item = u32> {
        let first_index = self.restores.partition_point(|&(version, _)| version < since);
        self.restores[first_index..].iter().map(|&(_, sector)| sector)
    }

    fn record_write(&mut self, location: HomeLocation) {
        if let Some((_, locations)) = self.intervals.back_mut() {
            locations.insert(location);
        }
    }

    /// Returns a superset of the sectors with a write in `since..until`, or `None` if the log begins after `since`.
    pub fn find_changes(&self, since: VolumeVersion, until: VolumeVersion) -> Option<LocationSet> {
        let first_index = self.intervals.iter().rposition(|&(start, _)| start <= since)?;
        let mut changes = self.intervals[first_index].1.clone();
        for (_, locations) in self.intervals.range(first_index + 1..).filter(|(start, _)| *start < until) {
            changes.add_all(locations);
        }
        Some(changes)
    }
}

impl<C> VolumeState<C> {
    /// Call when anything is sent that changes what a read of `key` returns, because it can commit after a timeout.
    pub(super) fn record_change(&mut self, key: EntryKey) {
        if let Some(export) = &mut self.export {
            export.record_write(self.sectors[key].sector);
        }
        self.snapshots.changes.record_write(self.sectors[key].location);
    }

    /// Like `record_change`, for a lost sector that gets its value back. It uses up a version, so that the snapshots
    /// before and after it differ.
    pub(super) fn record_restore(&mut self, key: EntryKey) {
        self.record_change(key);
        let restores = &mut self.snapshots.changes.restores;
        if restores.len() as u64 >= 2 * self.layout.capacity() {
            let last_versions =
                BTreeMap::from_iter(restores.iter().map(|&(version, sector)| (sector, version)));
            restores.retain(|(version, sector)| last_versions[sector] == *version);
        }
        restores.push((self.next_version, self.sectors[key].sector));
        self.next_version.counter += 1;
    }
}
