//! A copy of each sector's label outside its cell, so that no damage to cells hides which sector a line holds.
//!
//! It has no tags. Like the cells' counters, it relies on the protection of the enclave's own memory.

use std::ops::Range;

use ramvault_codec::{Geometry, SecretBytes, wipe};

use super::cell::CellValue;
use crate::prefetch::{Access, prefetch_range};
use crate::{Content, SectorIndex, Version};

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Discarded, or at version 0 never written.
    Empty,
    Present,
    /// The version was stored without its shard, and its header replaces the label.
    HeaderOnly,
    /// The version was stored with neither.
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
pub(in crate::member) struct LabelTable {
    /// 0 in a geometry without labels, whose table is empty.
    label_bytes: usize,
    states: Vec<(Version, State)>,
    bytes: SecretBytes,
    /// The sectors that have neither a label nor a header.
    lacking_count: usize,
}

impl LabelTable {
    pub fn new(geometry: Geometry, sector_count: u32) -> Self {
        let label_bytes = geometry.get_label_geometry().map_or(0, |geometry| geometry.shard_bytes());
        let count = if label_bytes == 0 { 0 } else { sector_count as usize };
        let states = vec![(Version(0), State::Empty); count];
        Self { label_bytes, states, bytes: SecretBytes::zeroed(count * label_bytes), lacking_count: 0 }
    }

    pub fn get_bytes_per_sector(geometry: Geometry) -> usize {
        geometry
            .get_label_geometry()
            .map_or(0, |geometry| size_of::<(Version, State)>() + geometry.shard_bytes())
    }

    pub fn label_bytes(&self) -> usize {
        self.label_bytes
    }

    /// Returns `None` if the version is unknown.
    pub fn get_version(&self, sector: SectorIndex) -> Option<Version> {
        let &(version, state) = self.states.get(sector.0 as usize)?;
        (state != State::Unknown).then_some(version)
    }

    /// Returns the version, with this slot's shard of its label as the primary.
    pub fn get(&self, sector: SectorIndex) -> Option<(Version, Content<'_>)> {
        let index = sector.0 as usize;
        let &(version, state) = self.states.get(index)?;
        let label = &self.bytes[index * self.label_bytes..][..self.label_bytes];
        let content = match state {
            State::Empty => Content::Empty,
            State::Present => Content::Data { primary: Some(label), spare: None },
            State::HeaderOnly => Content::MISSING,
            State::Missing | State::Unknown => return None,
        };
        Some((version, content))
    }

    /// Returns the little-endian version of each of `sectors`, with 0 for one without a value. Returns `None` if one
    /// is out of range, or has neither a label nor a header.
    pub fn encode_written_versions(&self, sectors: Range<u32>) -> Option<Vec<u8>> {
        let states = self.states.get(sectors.start as usize..sectors.end as usize)?;
        let encode_version = |&(version, state): &(Version, State)| {
            if state == State::Empty { [0; 8] } else { version.0.to_le_bytes() }
        };
        let is_complete = states.iter().all(|(_, state)| !state.lacks_label());
        is_complete.then(|| Vec::from_iter(states.iter().map(encode_version)).into_flattened())
    }

    /// Starts to load what [`Self::record_write`] will change.
    #[inline]
    pub fn prefetch_label(&self, sector: SectorIndex) {
        let index = sector.0 as usize;
        if let Some(state) = self.states.get(index) {
            prefetch_range(std::ptr::from_ref(state).cast(), 1, Access::Write);
            prefetch_range(self.bytes[index * self.label_bytes..].as_ptr(), self.label_bytes, Access::Write);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.lacking_count == 0
    }

    pub fn mark_unknown(&mut self, sector: SectorIndex) {
        if let Some((_, state)) = self.states.get_mut(sector.0 as usize) {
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
        has_header: bool,
        is_newest: bool,
    ) {
        let index = sector.0 as usize;
        let Some(entry) = self.states.get_mut(index) else { return };
        let is_accepted = match *entry {
            (_, State::Unknown) => is_newest,
            (stored, State::Missing) => stored <= version,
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
            CellValue::Missing if has_header => State::HeaderOnly,
            CellValue::Missing => State::Missing,
        };
        self.lacking_count += usize::from(state.lacks_label());
        self.lacking_count -= usize::from(entry.1.lacks_label());
        *entry = (version, state);
    }
}
