//! Deletes old backups.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::staging::delete_entry;
use crate::{Backup, BackupError, BackupName, Catalog};

impl Catalog {
    /// Deletes what precedes the newest `kept_full_count` intact full backups, except the backups that may have the body
    /// of a sector that is still lost. It deletes nothing unless the newest chain is intact.
    ///
    /// It verifies every manifest again, so that it trusts no earlier look at the directory.
    pub fn delete_old_backups(mut self, kept_full_count: NonZeroUsize) -> Result<(), BackupError> {
        self.discard_verifications()?;
        self.load_chain()?;
        let names = self.list_names();
        let fulls = names.iter().filter(|name| name.is_full).filter_map(|&name| self.load_backup(name).ok());
        let fulls = Vec::from_iter(fulls);
        let Some(oldest_kept) = fulls.iter().rev().nth(kept_full_count.get() - 1) else { return Ok(()) };
        let pinned_ranges = list_pinned_ranges(&fulls);
        // Newest first, so that an interrupted run leaves chains that are restorable.
        (names.iter().rev())
            .filter(|&&name| name < oldest_kept.manifest.get_name())
            .filter(|name| !pinned_ranges.iter().any(|range| range.contains(name)))
            .try_for_each(|name| delete_entry(&self.directory, &name.to_string()))
    }
}

/// Returns the backups between each two full ones between which a sector was lost that the newest still has as lost.
fn list_pinned_ranges(fulls: &[Arc<Backup>]) -> Vec<RangeInclusive<BackupName>> {
    let Some(newest) = fulls.last() else { return Vec::new() };
    let get_pinned_range = |[earlier, later]: &[Arc<Backup>; 2]| {
        let (earlier, later) = (&earlier.manifest, &later.manifest);
        let still_lost = &later.lost_sectors & &newest.manifest.lost_sectors;
        // A sector that both have as lost may have been written in between, and lost again.
        let has_new_loss = !still_lost.is_subset(&earlier.lost_sectors)
            || (!still_lost.is_empty() && later.newest_lost_version >= earlier.version);
        // The next increment can have a write that precedes the later snapshot, but not its loss.
        has_new_loss.then(|| earlier.get_name()..=BackupName { sequence: later.sequence + 1, is_full: false })
    };
    fulls.array_windows().filter_map(get_pinned_range).collect()
}
