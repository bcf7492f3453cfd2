//! A member's shards: the table of committed writes, their spares, and the provisional entries.

mod cell;
mod cell_block;
mod counter_table;
mod header_table;
#[cfg(feature = "inspection")]
mod inspection;
mod label_table;
mod memory_plan;
mod spares;
mod table;

use std::collections::BTreeMap;
use std::ops::Range;

use ramvault_codec::{EncryptedHeader, Geometry, SecretBytes, wipe};

pub use self::cell::CellLayout;
pub(super) use self::cell::CellValue;
use self::cell::{CellAddress, CellCodec, INVALID_COUNTER, LogCell, UNWRITTEN_COUNTER};
use self::cell_block::CellBlock;
use self::counter_table::CounterTable;
use self::header_table::HeaderTable;
#[cfg(feature = "inspection")]
pub use self::inspection::{HeldShard, ShardLocation};
use self::label_table::LabelTable;
pub use self::memory_plan::MemoryPlan;
use self::spares::Spares;
use self::table::Cells;
pub use self::table::TableMemory;
use crate::shard_batch::{NO_HEADER, filter_header};
use crate::{Content, Limits, SectorIndex, SectorShards, ShardBatch, Version};

/// The writes of an entry that has not been applied. Both blocks have the same sectors.
pub(super) struct ProvisionalEntry {
    pub primaries: CellBlock,
    pub spares: CellBlock,
    /// The header and the label's bytes of each primary, in the same order. A commit does not check the cells' tags.
    metadata: SecretBytes,
}

/// Returns the header and the label's bytes of each write in a [`ProvisionalEntry::metadata`].
fn iter_metadata(
    metadata: &[u8],
    label_bytes: usize,
) -> impl Iterator<Item = (Option<&EncryptedHeader>, &[u8])> {
    let writes = metadata.chunks_exact(NO_HEADER.len() + label_bytes).filter_map(<[u8]>::split_first_chunk);
    writes.map(|(header, label)| (filter_header(header), label))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// The writer, catch-up or refill, which may deliver versions out of order.
    Log,
    /// A read quorum's newest version, which may replace a cell whatever state it is in.
    Repair,
}

/// What became of a committed write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    Stored,
    StoredWithoutShards,
    Superseded,
    /// The table's cell has a bad tag and may be newer, so only a repair can replace it.
    BlockedByDamage,
}

impl Outcome {
    fn is_stored(self) -> bool {
        matches!(self, Self::Stored | Self::StoredWithoutShards)
    }

    /// A peer's catch-up takes a write that the log omits as superseded, so every other write is logged.
    fn is_logged(self) -> bool {
        self != Self::Superseded
    }
}

pub(super) struct Storage {
    geometry: Geometry,
    cell_bytes: usize,
    codec: CellCodec,
    table: Box<dyn TableMemory>,
    counters: CounterTable,
    labels: LabelTable,
    headers: HeaderTable,
    /// No cell of the table has a higher version.
    newest_version: Version,
    spares: Spares,
    provisional: BTreeMap<Version, ProvisionalEntry>,
    provisional_count: usize,
}

fn get_primary_address(sector: SectorIndex) -> CellAddress {
    CellAddress { sector, is_spare: false }
}

fn get_spare_address(sector: SectorIndex) -> CellAddress {
    CellAddress { sector, is_spare: true }
}

fn split_content(content: Content<'_>) -> (CellValue<'_>, CellValue<'_>) {
    let convert = |shard| Option::map_or(shard, CellValue::Missing, CellValue::Shard);
    match content {
        Content::Empty => (CellValue::Empty, CellValue::Empty),
        Content::Unknown => (CellValue::Missing, CellValue::Missing),
        Content::Data { primary, spare } => (convert(primary), convert(spare)),
    }
}

/// A sector's shards after their tag checks.
pub(super) struct CheckedShards<'a> {
    pub shards: SectorShards<'a>,
    pub has_bad_tag: bool,
}

impl CheckedShards<'_> {
    /// A discard needs no byte of its cells, because the counter of `cell` has its kind.
    fn restore_discard(mut self, cell: LogCell<'_>) -> Self {
        if cell.create_value(&[]) == CellValue::Empty {
            self.shards.content = Content::Empty;
        }
        self
    }
}

impl Storage {
    pub fn new(
        geometry: Geometry,
        sector_count: u32,
        table: Box<dyn TableMemory>,
        seed: [u8; 32],
        limits: &Limits,
    ) -> Self {
        Self {
            geometry,
            cell_bytes: CellLayout::get_cell_bytes(geometry),
            codec: CellCodec::new(geometry, seed),
            table,
            counters: CounterTable::new(sector_count),
            labels: LabelTable::new(geometry, sector_count),
            headers: HeaderTable::new(sector_count),
            newest_version: Version(0),
            spares: Spares::new(limits.spare_removal_step),
            provisional: BTreeMap::new(),
            provisional_count: 0,
        }
    }

    pub fn provisional_count(&self) -> usize {
        self.provisional_count
    }

    pub fn spare_count(&self) -> u64 {
        self.spares.len() as u64
    }

    fn get_cell_range(&self, sector: SectorIndex) -> Range<usize> {
        let offset = sector.0 as usize * self.cell_bytes;
        offset..offset + self.cell_bytes
    }

    pub fn spares(&self) -> &Spares {
        &self.spares
    }

    pub fn labels(&self) -> &LabelTable {
        &self.labels
    }

    pub fn headers(&self) -> &HeaderTable {
        &self.headers
    }

    /// Returns `None` for a corrupt header. A damaged cell still serves an intact one.
    #[inline]
    pub fn get_header(&self, sector: SectorIndex) -> Option<&EncryptedHeader> {
        let is_intact = self.headers.compute_checksum(sector) == self.counters.get_header_checksum(sector);
        self.headers.get(sector).filter(|_| is_intact)
    }

    pub fn remove_spares_through(&mut self, stable: Version) {
        self.spares.remove_through(stable);
    }

    pub fn list_metadata_addresses(&self) -> [Range<usize>; 2] {
        let (counters, headers) =
            (self.counters.as_slice().as_ptr_range(), self.headers.as_slice().as_ptr_range());
        [counters.start.addr()..counters.end.addr(), headers.start.addr()..headers.end.addr()]
    }

    pub fn get_cells(&self) -> Cells<'_> {
        Cells {
            bytes: (*self.table).as_ref(),
            counters: self.counters.as_slice(),
            headers: self.headers.as_slice(),
            cell_bytes: self.cell_bytes,
        }
    }

    fn get_cell(&self, sector: SectorIndex) -> &[u8] {
        self.get_cells().get(sector)
    }

    fn get_cell_mut(&mut self, sector: SectorIndex) -> &mut [u8] {
        let range = self.get_cell_range(sector);
        &mut (*self.table).as_mut()[range]
    }

    /// Returns `None` unless `cell` is exactly the last one that was stored for `sector`.
    #[inline]
    pub fn read_primary<'a>(&self, sector: SectorIndex, cell: &'a [u8]) -> Option<(Version, CellValue<'a>)> {
        self.codec.read(
            cell,
            self.counters.get(sector),
            get_primary_address(sector),
            self.headers.compute_tag_mask(sector),
        )
    }

    pub fn write_primary(&mut self, sector: SectorIndex, version: Version, value: CellValue<'_>) {
        let range = self.get_cell_range(sector);
        let cell = &mut (*self.table).as_mut()[range];
        self.counters.set(sector, self.codec.write(cell, get_primary_address(sector), version, value));
        self.toggle_tag_mask(sector);
    }

    /// Adds the header's mask to the tag of a written cell, or removes it.
    #[inline]
    fn toggle_tag_mask(&mut self, sector: SectorIndex) {
        if !matches!(self.counters.get(sector), UNWRITTEN_COUNTER | INVALID_COUNTER) {
            let (tag_mask, cell) = (self.headers.compute_tag_mask(sector), self.get_cell_mut(sector));
            let tag = cell::mask_tag(cell, tag_mask);
            cell[CellLayout::TAG].copy_from_slice(&tag);
        }
    }

    /// Leaves the cell of `sector` as valid or as damaged as it was.
    pub fn set_header(&mut self, sector: SectorIndex, header: Option<&EncryptedHeader>, has_shard: bool) {
        self.toggle_tag_mask(sector);
        self.headers.set(sector, header, has_shard);
        self.counters.set_header_checksum(sector, self.headers.compute_checksum(sector));
        self.toggle_tag_mask(sector);
    }

    /// Stores the writes of a new entry, which name distinct sectors.
    pub fn store_provisional(&mut self, version: Version, shards: &ShardBatch) {
        if shards.is_empty() {
            return;
        }
        let spare_count = shards
            .iter(self.geometry)
            .filter(|write| split_content(write.content).1 != CellValue::Missing)
            .count();
        let mut primaries = CellBlock::with_capacity(self.cell_bytes, shards.len(), shards.len());
        let mut spares = CellBlock::with_capacity(self.cell_bytes, shards.len(), spare_count);
        let label_bytes = self.labels.label_bytes();
        let mut metadata = SecretBytes::with_capacity(shards.len() * (NO_HEADER.len() + label_bytes));
        for SectorShards { sector, content, header, .. } in shards.iter(self.geometry) {
            let (primary, spare) = split_content(content);
            metadata.extend_from_slice(header.unwrap_or(&NO_HEADER));
            let label = metadata.append_zeroed(label_bytes);
            if let Some(shard) = primary.get_shard() {
                label.copy_from_slice(&shard[..label_bytes]);
            }
            primaries.push(&mut self.codec, get_primary_address(sector), version, primary);
            spares.push(&mut self.codec, get_spare_address(sector), version, spare);
        }
        self.provisional_count += shards.len();
        if let Some(replaced) =
            self.provisional.insert(version, ProvisionalEntry { primaries, spares, metadata })
        {
            self.provisional_count -= replaced.primaries.len();
        }
    }

    /// Adds the spare of a write that arrived without it, unless the write has been superseded since.
    pub fn add_spare(&mut self, SectorShards { sector, version, content, .. }: SectorShards<'_>) {
        let (_, spare) = split_content(content);
        if let Some(entry) = self.provisional.get_mut(&version)
            && entry.spares.remove(sector)
        {
            entry.spares.push(&mut self.codec, get_spare_address(sector), version, spare);
        } else if self.spares.find(version, sector).is_some() {
            self.store_spare(sector, version, spare);
        }
    }

    fn store_spare(&mut self, sector: SectorIndex, version: Version, spare: CellValue<'_>) {
        let mut block = CellBlock::with_capacity(self.cell_bytes, 1, 0);
        block.push(&mut self.codec, get_spare_address(sector), version, spare);
        self.spares.insert(version, block);
    }

    /// Starts to load the cells and labels of the first writes that `commit` will apply. A commit usually covers
    /// several entries of a few writes, and their cache misses then overlap.
    pub fn prefetch_committed_writes(&self, commit: Version) {
        let entries = self.provisional.range(..=commit);
        let sectors = entries.flat_map(|(_, entry)| entry.primaries.iter().map(|primary| primary.sector));
        self.get_cells().prefetch(0, &mut sectors.inspect(|&sector| self.labels.prefetch_label(sector)));
    }

    /// Removes the lowest provisional entry if it is at or below `commit`.
    pub fn take_committed_entry(&mut self, commit: Version) -> Option<(Version, ProvisionalEntry)> {
        let (version, entry) =
            self.provisional.first_entry().filter(|entry| *entry.key() <= commit)?.remove_entry();
        self.provisional_count -= entry.primaries.len();
        Some((version, entry))
    }

    /// Erases every provisional entry, and returns how many there were.
    pub fn roll_back(&mut self) -> u64 {
        self.provisional_count = 0;
        std::mem::take(&mut self.provisional).len() as u64
    }

    /// Decides whether a committed write replaces the table's cell, and if so erases that cell's spare.
    fn admit(&mut self, sector: SectorIndex, version: Version, is_missing: bool, origin: Origin) -> Outcome {
        // A write that arrives in order is newer than every cell, which saves the tag check.
        if version <= self.newest_version {
            match self.read_primary(sector, self.get_cell(sector)) {
                None if origin == Origin::Repair => {}
                None if self.find_spare_version(sector) > Some(version) => return Outcome::Superseded,
                None => {
                    // The cell may now lack this write, so it must stay invalid if the host undoes its change.
                    self.counters.set(sector, INVALID_COUNTER);
                    self.remove_spare(sector);
                    wipe(self.get_cell_mut(sector));
                    return Outcome::BlockedByDamage;
                }
                Some((stored, _)) if stored < version => {}
                Some((stored, value))
                    if stored == version
                        && !is_missing
                        && (value == CellValue::Missing || origin == Origin::Repair) => {}
                Some(_) => return Outcome::Superseded,
            }
        }
        self.remove_spare(sector);
        if is_missing { Outcome::StoredWithoutShards } else { Outcome::Stored }
    }

    /// Returns the version of the one committed write of `sector` that the log can have.
    fn find_spare_version(&self, sector: SectorIndex) -> Option<Version> {
        let cell = self.get_cell(sector);
        let version = cell::peek_version(cell);
        if self.spares.find(version, sector).is_some() {
            Some(version)
        } else if self.spares.len() > 0 && self.read_primary(sector, cell).is_none() {
            // The host may have changed `version`.
            self.spares.search_version(sector)
        } else {
            None
        }
    }

    fn remove_spare(&mut self, sector: SectorIndex) {
        if let Some(version) = self.find_spare_version(sector) {
            self.spares.remove(version, sector);
        }
    }

    /// Returns the outcome of each write.
    pub fn apply_entry(
        &mut self,
        version: Version,
        ProvisionalEntry { primaries, mut spares, metadata }: ProvisionalEntry,
        stable: Version,
    ) -> Vec<(SectorIndex, Outcome)> {
        let mut upcoming = primaries.iter().map(|primary| primary.sector);
        let mut outcomes = Vec::with_capacity(primaries.len());
        let writes = primaries.iter().zip(iter_metadata(&metadata, self.labels.label_bytes()));
        for (index, (primary, (header, label))) in writes.enumerate() {
            let labels = &self.labels;
            self.get_cells()
                .prefetch(index, &mut upcoming.by_ref().inspect(|&sector| labels.prefetch_label(sector)));
            let outcome = self.admit(primary.sector, version, primary.is_missing(), Origin::Log);
            if outcome.is_stored() {
                primary.copy_to_table(self.get_cell_mut(primary.sector));
                self.counters.set(primary.sector, primary.counter);
                self.toggle_tag_mask(primary.sector);
            } else if !outcome.is_logged() {
                spares.remove(primary.sector);
            }
            self.store_metadata(primary.sector, version, primary.create_value(label), header, outcome);
            outcomes.push((primary.sector, outcome));
        }
        if version > stable {
            self.spares.insert(version, spares);
        }
        self.newest_version = self.newest_version.max(version);
        outcomes
    }

    /// Stores a write that is already known to be committed.
    pub fn store_committed(&mut self, write: SectorShards<'_>, stable: Version, origin: Origin) -> Outcome {
        let SectorShards { sector, version, content, header } = write;
        let (primary, spare) = split_content(content);
        let outcome = self.admit(sector, version, primary == CellValue::Missing, origin);
        if outcome.is_stored() {
            self.write_primary(sector, version, primary);
            self.newest_version = self.newest_version.max(version);
        }
        self.store_metadata(sector, version, primary, header, outcome);
        if outcome.is_logged() && version > stable {
            self.store_spare(sector, version, spare);
        }
        outcome
    }

    /// Keeps the label and the `header` of the newest write, also if a damaged cell could not take that write.
    fn store_metadata(
        &mut self,
        sector: SectorIndex,
        version: Version,
        label: CellValue<'_>,
        header: Option<&EncryptedHeader>,
        outcome: Outcome,
    ) {
        if outcome.is_stored() || (outcome.is_logged() && self.labels.get_version(sector) < Some(version)) {
            self.set_header(sector, header, label.get_shard().is_some());
        }
        self.labels.record_write(sector, version, label, header.is_some(), outcome.is_stored());
    }

    /// Takes the `label` and `header` of a read quorum's newest write, which has not decoded. A readable cell must
    /// have that `version`, because the header belongs to both.
    pub fn restore_label(
        &mut self,
        sector: SectorIndex,
        version: Version,
        label: CellValue<'_>,
        header: Option<&EncryptedHeader>,
    ) {
        let stored = self.find_spare_version(sector).or(self.find_newer_version(sector, Version(0)));
        if stored.is_none_or(|stored| stored == version) && self.labels.get_version(sector) <= Some(version) {
            // `header` may be from damaged cells, so it replaces none that a tag has verified.
            let own_header =
                self.find_newer_version(sector, Version(0)).and(self.get_header(sector).copied());
            self.store_metadata(sector, version, label, own_header.as_ref().or(header), Outcome::Stored);
        }
    }

    /// Takes the `header` of a write that has not decoded, if the cell has that `version`.
    pub fn restore_header(&mut self, sector: SectorIndex, version: Version, header: &EncryptedHeader) {
        if self.find_newer_version(sector, Version(0)) == Some(version) {
            self.set_header(sector, Some(header), false);
        }
    }

    /// Records that the version of `sector` is not known, unless a write since the join has replaced it.
    pub fn invalidate_unwritten(&mut self, sector: SectorIndex) -> bool {
        let is_unwritten = self.counters.get(sector) == UNWRITTEN_COUNTER;
        if is_unwritten {
            self.counters.set(sector, INVALID_COUNTER);
            self.labels.mark_unknown(sector);
        }
        is_unwritten
    }

    /// Erases the shards and the label of `sector`, and records that its version is not known. Returns false, and
    /// has no effect, if the member has applied a write of it above `through`.
    pub fn invalidate_through(&mut self, sector: SectorIndex, through: Version) -> bool {
        if self.list_versions(&[sector])[0] > through {
            return false;
        }
        self.remove_spare(sector);
        let cell = self.get_cell_mut(sector);
        wipe(cell);
        self.counters.set(sector, UNWRITTEN_COUNTER);
        self.invalidate_unwritten(sector)
    }

    /// Returns the table's version of `sector` if it is above `version` and its tag is good.
    pub fn find_newer_version(&self, sector: SectorIndex, version: Version) -> Option<Version> {
        let cell = Some(self.get_cell(sector)).filter(|cell| cell::peek_version(cell) > version)?;
        Some(self.read_primary(sector, cell)?.0)
    }

    pub fn is_intact(&self, sector: SectorIndex) -> bool {
        let checked = self.read_cell(sector, self.get_cell(sector));
        !checked.has_bad_tag && !matches!(checked.shards.content, Content::Data { primary: None, .. })
    }

    /// Returns true if the primary, the spare or a provisional cell of `sector` has a bad tag.
    pub fn has_bad_tag(&self, sector: SectorIndex) -> bool {
        let is_bad = |block: &CellBlock, is_spare, version| {
            block.find(sector).is_some_and(|cell| self.codec.read_log_cell(cell, is_spare, version).is_none())
        };
        self.read_cell(sector, self.get_cell(sector)).has_bad_tag
            || self.provisional.iter().any(|(&version, entry)| {
                is_bad(&entry.primaries, false, version) || is_bad(&entry.spares, true, version)
            })
    }

    /// Returns those of `sectors` whose committed primary or spare has a bad tag.
    pub fn list_bad_tags(&self, sectors: &[SectorIndex]) -> Vec<SectorIndex> {
        let has_bad_tag = |&sector: &SectorIndex| self.read_cell(sector, self.get_cell(sector)).has_bad_tag;
        sectors.iter().copied().filter(has_bad_tag).collect()
    }

    /// Returns the committed version of `sector`, with its spare if that still exists, and without its header.
    #[inline(always)]
    fn read_cell<'a>(&'a self, sector: SectorIndex, cell: &'a [u8]) -> CheckedShards<'a> {
        let Some((version, primary)) = self.read_primary(sector, cell) else {
            let shards =
                SectorShards { sector, version: Version(0), content: Content::Unknown, header: None };
            return CheckedShards { shards, has_bad_tag: true };
        };
        let spare = self.spares.find(version, sector);
        let spare =
            spare.map_or(Some(CellValue::Missing), |cell| self.codec.read_log_cell(cell, true, version));
        combine_cells(sector, version, Some(primary), spare, None)
    }

    /// Returns the first `prefix_bytes` of the committed shards of `sectors`, and the sectors that have a bad tag.
    pub fn read_table(
        &self,
        sectors: &[SectorIndex],
        prefix_bytes: usize,
        has_headers: bool,
    ) -> (ShardBatch, Vec<SectorIndex>) {
        let mut shards = ShardBatch::with_capacity(sectors.len(), sectors.len() * prefix_bytes);
        let (table, mut damaged) = (self.get_cells(), Vec::new());
        let mut upcoming = sectors.iter().copied();
        for (index, &sector) in sectors.iter().enumerate() {
            table.prefetch(index, &mut upcoming);
            let checked = self.read_cell(sector, table.get(sector));
            shards.push(SectorShards {
                content: checked.shards.content.truncate(prefix_bytes),
                header: has_headers.then(|| self.get_header(sector)).flatten(),
                ..checked.shards
            });
            if checked.has_bad_tag {
                damaged.push(sector);
            }
        }
        (shards, damaged)
    }

    /// Returns the committed version of each of the ascending `sectors`. It is 0 for a cell with a bad tag, unless
    /// the log has that write.
    pub fn list_versions(&self, sectors: &[SectorIndex]) -> Vec<Version> {
        let (table, mut upcoming) = (self.get_cells(), sectors.iter().copied());
        let read_version = |(index, &sector): (usize, &SectorIndex)| {
            table.prefetch(index, &mut upcoming);
            Some(self.read_primary(sector, table.get(sector))?.0)
        };
        let mut versions: Vec<_> = sectors.iter().enumerate().map(read_version).collect();
        if versions.contains(&None) {
            for (version, spare) in self.spares.iter_after(Version(0)) {
                if let Ok(index) = sectors.binary_search(&spare.sector) {
                    versions[index] = Some(version);
                }
            }
        }
        versions.into_iter().map(Option::unwrap_or_default).collect()
    }

    /// Returns the logged writes above `after`, in order of version. Superseded writes are not logged.
    pub fn iter_log(&self, after: Version) -> impl Iterator<Item = CheckedShards<'_>> {
        let committed = self.spares.iter_after(after).map(|(version, spare)| {
            let cell = self.read_primary(spare.sector, self.get_cell(spare.sector));
            let primary = cell.filter(|&(stored, _)| stored == version).map(|(_, value)| value);
            let (checked_spare, header) =
                (self.codec.read_log_cell(spare, true, version), self.get_header(spare.sector));
            combine_cells(spare.sector, version, primary, checked_spare, header).restore_discard(spare)
        });
        let provisional = self.provisional.range(after.next()..).flat_map(move |(&version, entry)| {
            let metadata = iter_metadata(&entry.metadata, self.labels.label_bytes());
            entry.primaries.iter().zip(metadata).map(move |(primary, (header, _))| {
                let spare = entry.spares.find(primary.sector);
                let spare = spare.and_then(|spare| self.codec.read_log_cell(spare, true, version));
                combine_cells(
                    primary.sector,
                    version,
                    self.codec.read_log_cell(primary, false, version),
                    spare,
                    header,
                )
                .restore_discard(primary)
            })
        });
        committed.chain(provisional)
    }
}

/// `None` is a cell that failed its check.
#[inline]
fn combine_cells<'a>(
    sector: SectorIndex,
    version: Version,
    primary: Option<CellValue<'a>>,
    spare: Option<CellValue<'a>>,
    header: Option<&'a EncryptedHeader>,
) -> CheckedShards<'a> {
    let content = match (primary, spare) {
        (Some(CellValue::Empty), _) | (_, Some(CellValue::Empty)) => Content::Empty,
        _ => Content::Data {
            primary: primary.and_then(CellValue::get_shard),
            spare: spare.and_then(CellValue::get_shard),
        },
    };
    CheckedShards {
        shards: SectorShards { sector, version, content, header },
        has_bad_tag: primary.is_none() || spare.is_none(),
    }
}
