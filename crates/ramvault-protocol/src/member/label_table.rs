//! A copy of each sector's label outside its cell, so that no damage to cells hides which sector a line holds.
//!
//! It has no tags. Like the cells' counters, it relies on the protection of the enclave's own memory.

use ramvault_codec::{Geometry, SecretBytes, wipe};

use super::cell::CellValue;
use crate::{SectorIndex, Version};

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Discarded, or at version 0 never written.
    Empty,
    Present,
    /// The version was stored without its shard.
    Missing,
    /// The refill could not tell the version.
    Unknown,
}

impl State {
    fn lacks_label(self) -> bool {
        matches!(self, Self::Missing | Self::Unknown)
    }
}

/// The newest committed write of each sector that the member has applied, even if its cell could not take it.
pub(super) struct LabelTable {
    /// 0 in a geometry without labels, whose table is empty.
    label_bytes: usize,
    headers: Vec<(Version, State)>,
    bytes: SecretBytes,
    /// The headers whose state lacks a label.
    lacking_count: usize,
}

impl LabelTable {
    pub fn new(geometry: Geometry, sector_count: u32) -> Self {
        let label_bytes = geometry.get_label_geometry().map_or(0, |geometry| geometry.shard_bytes());
        let count = if label_bytes == 0 { 0 } else { sector_count as usize };
        let headers = vec![(Version(0), State::Empty); count];
        Self { label_bytes, headers, bytes: SecretBytes::zeroed(count * label_bytes), lacking_count: 0 }
    }

    pub fn get_bytes_per_sector(geometry: Geometry) -> usize {
        geometry
            .get_label_geometry()
            .map_or(0, |geometry| size_of::<(Version, State)>() + geometry.shard_bytes())
    }

    pub fn label_bytes(&self) -> usize {
        self.label_bytes
    }

    /// Returns the version and this slot's shard of its label, which a discard does not have.
    pub fn get(&self, sector: SectorIndex) -> Option<(Version, Option<&[u8]>)> {
        let index = sector.0 as usize;
        match *self.headers.get(index)? {
            (version, State::Empty) => Some((version, None)),
            (version, State::Present) => {
                Some((version, Some(&self.bytes[index * self.label_bytes..][..self.label_bytes])))
            }
            (_, State::Missing | State::Unknown) => None,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.lacking_count == 0
    }

    pub fn mark_unknown(&mut self, sector: SectorIndex) {
        if let Some((_, state)) = self.headers.get_mut(sector.0 as usize) {
            self.lacking_count += usize::from(!state.lacks_label());
            *state = State::Unknown;
        }
    }

    /// Takes a committed write. `is_newest` tells that the member has applied no newer one. A shard may be whole.
    pub fn record_write(
        &mut self,
        sector: SectorIndex,
        version: Version,
        value: CellValue<'_>,
        is_newest: bool,
    ) {
        let index = sector.0 as usize;
        let Some(header) = self.headers.get_mut(index) else { return };
        let is_accepted = match *header {
            (_, State::Unknown) => is_newest,
            (stored, _) => stored < version || (stored == version && value != CellValue::Missing),
        };
        if !is_accepted {
            return;
        }
        let bytes = &mut self.bytes[index * self.label_bytes..][..self.label_bytes];
        match value.get_shard() {
            Some(shard) => bytes.copy_from_slice(&shard[..self.label_bytes]),
            None => wipe(bytes),
        }
        let state = match value {
            CellValue::Empty => State::Empty,
            CellValue::Shard(_) => State::Present,
            CellValue::Missing => State::Missing,
        };
        self.lacking_count += usize::from(state.lacks_label());
        self.lacking_count -= usize::from(header.1.lacks_label());
        *header = (version, state);
    }

    pub fn wipe(&mut self) {
        self.headers.clear();
        wipe(&mut self.bytes);
    }
}
