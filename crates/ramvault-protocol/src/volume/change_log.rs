//! Which sectors this attachment has written between its snapshots, so that an incremental scan visits no others.

use std::collections::VecDeque;

use super::location_set::LocationSet;
use super::{HomeLocation, VolumeLayout, VolumeVersion};

/// Beyond this, the oldest two intervals merge. Each takes one bit per sector.
const MAX_INTERVAL_COUNT: usize = 8;

/// Empty until the first snapshot.
#[derive(Default)]
pub(super) struct ChangeLog {
    /// Ascending. Each has the sectors that were written from its version on, and before the next interval's.
    intervals: VecDeque<(VolumeVersion, LocationSet)>,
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

    /// Call when a write is sent, because one that times out can still commit.
    pub fn record_write(&mut self, location: HomeLocation) {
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
