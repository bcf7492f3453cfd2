//! Moves the values in memory from the source of an online migration to its target, so that a fourth loss just after
//! the cutover loses no more than one before it (`journal/bugs/cutover-emptied-the-signers-memory.md`).
//!
//! The freeze has proven each value equal to the target's. No body is copied.

use super::resident::ResidentValues;
use super::{SectorContent, SectorValue, VolumeLayout, VolumeState, VolumeStatus};

/// The sectors that one `handle_timeout` visits.
const ADOPTION_STEP_LENGTH: u64 = 1024;

/// The values that a retired source had in memory.
pub struct MigratedValues {
    /// That of the source.
    layout: VolumeLayout,
    /// The lines and the read cache.
    entry_values: Vec<(u32, SectorValue)>,
    /// Set if the source kept the whole volume in memory.
    resident_values: Option<ResidentValues>,
    next_sector: u64,
}

impl MigratedValues {
    pub fn has_whole_volume(&self) -> bool {
        self.resident_values.is_some()
    }

    pub(super) fn take_value(&mut self, sector: u64) -> Option<SectorValue> {
        let location = self.layout.locate_sector(sector)?;
        self.resident_values.as_mut()?.take_value(location)
    }
}

impl<C> VolumeState<C> {
    /// Call once the target of an online migration is active, and pass the result to its `adopt_migrated_values`.
    pub fn take_migrated_values(&mut self) -> Option<Box<MigratedValues>> {
        let migrated = self.fenced_values.as_deref_mut().map(|values| {
            // The copy has given up a sector whose write a lost home never committed. Such a write pins its entry.
            let entries = values.sectors.iter().map(|(_, entry)| entry);
            let entry_values = entries
                .filter(|entry| !values.uncommitted_sectors.contains(&entry.sector))
                .filter_map(|entry| Some((entry.sector, entry.value.clone()?)))
                .collect();
            let (layout, resident_values) = (self.layout.clone(), values.sectors.take_resident_values());
            Box::new(MigratedValues { layout, entry_values, resident_values, next_sector: 0 })
        });
        (0..self.arrays.len()).for_each(|array| self.release_fenced_array(array));
        migrated
    }

    /// Call before the first write after the activation. If the source kept the whole volume, this turns
    /// `keep_volume_in_memory` on, and the resident values follow in steps, which do not prolong the cutover.
    pub fn adopt_migrated_values(&mut self, mut values: Box<MigratedValues>) {
        // With a read cache, a later step could not tell that a sector has been written and evicted.
        if values.has_whole_volume() && !self.config.keep_volume_in_memory {
            self.start_keeping_volume();
        }
        for (sector, value) in std::mem::take(&mut values.entry_values) {
            self.adopt_value(sector, value);
        }
        self.migrated_values = values.has_whole_volume().then_some(values);
        self.continue_adoption();
        self.run_woken_operations();
    }

    pub(super) fn continue_adoption(&mut self) {
        let Some(mut values) = self.migrated_values.take() else { return };
        let end = values.layout.capacity().min(values.next_sector + ADOPTION_STEP_LENGTH);
        for sector in values.next_sector..end {
            if let Some(value) = values.take_value(sector) {
                self.adopt_value(sector as u32, value);
            }
        }
        values.next_sector = end;
        self.migrated_values = (end < values.layout.capacity()).then_some(values);
    }

    /// Call before a step that restores, counts or drops the values in memory.
    pub(super) fn finish_adoption(&mut self) {
        while self.migrated_values.is_some() {
            self.continue_adoption();
        }
    }

    /// Has no effect on a sector that has been loaded or written since the activation.
    fn adopt_value(&mut self, sector: u32, value: SectorValue) {
        if !matches!(self.status, VolumeStatus::Serving { .. }) || value.content == SectorContent::Lost {
            return;
        }
        let location = self.layout.locate_sector(sector.into()).expect("a target has the source's capacity");
        if self.sectors.has_value_or_line(sector, location) {
            return;
        }
        if self.config.keep_volume_in_memory && self.sectors.find_key(sector).is_none() {
            return self.sectors.add_resident_value(location, value);
        }
        let key = self.sectors.pin_sector(sector, location);
        self.set_value(key, value);
        if let Some(evicted) = self.sectors.record_access(key) {
            self.retain_evicted_entry(evicted);
        }
        self.sectors.unpin(key);
    }
}
