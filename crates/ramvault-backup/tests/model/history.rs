//! The values that each sector may have, derived from the calls and their results alone.

use std::collections::BTreeMap;

use ramvault::Version;
use ramvault_protocol::volume::{ScanValue, SectorValue};

/// The state of a sector. Each write has its own `id` as its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value {
    pub version: Version,
    /// `None` if the sector is discarded or unwritten.
    pub id: Option<u64>,
}

impl Value {
    pub const UNWRITTEN: Self = Self { version: Version::UNWRITTEN, id: None };

    pub fn decode(version: Version, body: Option<&[u8]>) -> Self {
        Self { version, id: body.map(|body| u64::from_le_bytes(*body.first_chunk().unwrap())) }
    }
}

impl From<&SectorValue> for Value {
    fn from(value: &SectorValue) -> Self {
        Self::decode(value.version, value.content.get_body().map(|body| &body[..]))
    }
}

/// What a scan, a backup or a reader has for one sector.
pub type Item = ScanValue<Value>;

/// What a scan has returned, by sector.
#[derive(Default)]
pub struct ScanResult {
    pub items: BTreeMap<u64, Item>,
    /// The second item of a sector that is lost or missing because a write of it is open.
    pub committed_items: BTreeMap<u64, Item>,
}

impl ScanResult {
    /// A sector's second item follows its first.
    pub fn iter_items(&self) -> impl Iterator<Item = (u64, &Item)> {
        self.items.iter().chain(&self.committed_items).map(|(&sector, item)| (sector, item))
    }
}

#[derive(Clone, Debug)]
pub struct SectorHistory {
    /// The newest value that a write has acknowledged, or a read has returned.
    pub confirmed: Value,
    /// The `id` of each write that is open or has failed, and whether it is a discard. It may have committed.
    unconfirmed_writes: Vec<(u64, bool)>,
    /// False from the loss of an array until the next write, restore or successful read.
    pub must_be_readable: bool,
    /// How often its home was lost.
    pub loss_count: u32,
}

impl Default for SectorHistory {
    fn default() -> Self {
        Self {
            confirmed: Value::UNWRITTEN,
            unconfirmed_writes: Vec::new(),
            must_be_readable: true,
            loss_count: 0,
        }
    }
}

impl SectorHistory {
    pub fn record_submission(&mut self, id: u64, is_discard: bool) {
        self.unconfirmed_writes.push((id, is_discard));
    }

    /// The calls on a sector take effect in order, so no earlier write can follow.
    pub fn record_acknowledgment(&mut self, id: u64, value: Value) {
        self.unconfirmed_writes.retain(|&(other_id, _)| other_id > id);
        self.record_value(value);
    }

    pub fn record_loss(&mut self) {
        (self.must_be_readable, self.loss_count) = (false, self.loss_count + 1);
    }

    pub fn record_value(&mut self, value: Value) {
        if value.version > self.confirmed.version {
            self.confirmed = value;
        }
    }

    pub fn is_possible(&self, value: Value) -> bool {
        let is_source = |&(id, is_discard): &(u64, bool)| value.id == (!is_discard).then_some(id);
        value == self.confirmed
            || (value.version > self.confirmed.version && self.unconfirmed_writes.iter().any(is_source))
    }
}
