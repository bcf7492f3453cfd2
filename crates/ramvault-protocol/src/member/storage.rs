//! A member's shards: the table of committed writes, their spares, and the provisional entries.

use std::collections::BTreeMap;

use ramvault_codec::{Geometry, SecretBytes, wipe};

use super::cell::{self, CellAddress, CellCodec, CellLayout, CellValue, ProvisionalCell, Tag};
use crate::{Content, SectorIndex, SectorShards, Version};

/// Spares removed in one step, so that a large backlog causes no long pause.
const SPARE_REMOVAL_STEP: usize = 2048;
/// Both cells of two full batches of writes.
const MAX_FREE_CELLS: usize = 512;
const CACHE_LINE_BYTES: usize = 64;

/// Zeroed memory for the table. The enclave supplies a locked mapping, the simulator a vector.
pub trait TableMemory: AsRef<[u8]> + AsMut<[u8]> + Send {}

impl<T: AsRef<[u8]> + AsMut<[u8]> + Send> TableMemory for T {}

/// Both cells of a write that has not committed yet.
pub(super) struct ProvisionalWrite {
    pub sector: SectorIndex,
    is_missing: bool,
    pub primary: ProvisionalCell,
    pub spare: ProvisionalCell,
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
    /// A peer's catch-up takes a write that the log omits as superseded, so every other write is logged.
    fn is_logged(self) -> bool {
        self != Self::Superseded
    }
}

pub(super) struct Storage {
    cell_bytes: usize,
    pub codec: CellCodec,
    pub table: Box<dyn TableMemory>,
    /// No cell of the table has a higher version.
    newest_version: Version,
    /// The newest committed write of each sector, while it is above `stable`.
    pub spares: BTreeMap<(Version, SectorIndex), SecretBytes>,
    pub provisional: BTreeMap<Version, Vec<ProvisionalWrite>>,
    provisional_count: usize,
    /// Wiped cells for reuse. Allocating each one took a fifth of a member's time at peak.
    free_cells: Vec<SecretBytes>,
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

impl Storage {
    pub fn new(geometry: Geometry, table: Box<dyn TableMemory>, tag_key: [u8; 32]) -> Self {
        Self {
            cell_bytes: CellLayout::get_cell_bytes(geometry),
            codec: CellCodec::new(tag_key),
            table,
            newest_version: Version(0),
            spares: BTreeMap::new(),
            provisional: BTreeMap::new(),
            provisional_count: 0,
            free_cells: Vec::new(),
        }
    }

    pub fn provisional_count(&self) -> usize {
        self.provisional_count
    }

    pub fn spare_count(&self) -> u64 {
        self.spares.len() as u64
    }

    fn get_cell_range(&self, sector: SectorIndex) -> std::ops::Range<usize> {
        let offset = sector.0 as usize * self.cell_bytes;
        offset..offset + self.cell_bytes
    }

    fn get_cell(&self, sector: SectorIndex) -> &[u8] {
        &(*self.table).as_ref()[self.get_cell_range(sector)]
    }

    fn get_cell_mut(&mut self, sector: SectorIndex) -> &mut [u8] {
        let range = self.get_cell_range(sector);
        &mut (*self.table).as_mut()[range]
    }

    /// Loads the cells of `sectors` together, so that their cache misses overlap.
    pub fn prefetch_cells(&self, sectors: impl Iterator<Item = SectorIndex>) {
        let mut sum = 0;
        for sector in sectors {
            sum = self.get_cell(sector).chunks(CACHE_LINE_BYTES).fold(sum, |sum, line| sum ^ line[0]);
        }
        std::hint::black_box(sum);
    }

    /// A missing spare is an empty cell, which keeps the write in the log at no cost.
    fn create_cell(&mut self, address: CellAddress, version: Version, value: CellValue<'_>) -> SecretBytes {
        if address.is_spare && value == CellValue::Missing {
            return SecretBytes::default();
        }
        let mut cell = self.free_cells.pop().unwrap_or_else(|| SecretBytes::zeroed(self.cell_bytes));
        self.codec.write(&mut cell, address, version, value);
        cell
    }

    fn release_cell(&mut self, mut cell: SecretBytes) {
        if cell.len() == self.cell_bytes && self.free_cells.len() < MAX_FREE_CELLS {
            wipe(&mut cell);
            self.free_cells.push(cell);
        }
    }

    pub fn store_provisional(&mut self, SectorShards { sector, version, content }: SectorShards<'_>) {
        let (primary, spare) = split_content(content);
        let write = ProvisionalWrite {
            sector,
            is_missing: primary == CellValue::Missing,
            primary: ProvisionalCell::new(self.create_cell(get_primary_address(sector), version, primary)),
            spare: ProvisionalCell::new(self.create_cell(get_spare_address(sector), version, spare)),
        };
        self.provisional.entry(version).or_default().push(write);
        self.provisional_count += 1;
    }

    /// Adds the spare of a write that arrived without it, unless the write has been superseded since.
    pub fn add_spare(&mut self, SectorShards { sector, version, content }: SectorShards<'_>) {
        let cell = self.create_cell(get_spare_address(sector), version, split_content(content).1);
        let mut provisional = self.provisional.get_mut(&version).into_iter().flatten();
        if let Some(write) = provisional.find(|write| write.sector == sector) {
            write.spare = ProvisionalCell::new(cell);
        } else if let Some(spare) = self.spares.get_mut(&(version, sector)) {
            *spare = cell;
        }
    }

    /// Removes the lowest provisional entry if it is at or below `commit`.
    pub fn take_committed_entry(&mut self, commit: Version) -> Option<(Version, Vec<ProvisionalWrite>)> {
        let (version, writes) =
            self.provisional.first_entry().filter(|entry| *entry.key() <= commit)?.remove_entry();
        self.provisional_count -= writes.len();
        Some((version, writes))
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
            match self.codec.read(self.get_cell(sector), get_primary_address(sector)) {
                None if origin == Origin::Repair => {}
                None => return Outcome::BlockedByDamage,
                Some((stored, _)) if stored < version => {}
                Some((stored, value))
                    if stored == version
                        && !is_missing
                        && (value == CellValue::Missing || origin == Origin::Repair) => {}
                Some(_) => return Outcome::Superseded,
            }
        }
        let replaced = (cell::peek_version(self.get_cell(sector)), sector);
        if self.spares.first_key_value().is_some_and(|(&oldest, _)| oldest <= replaced) {
            self.spares.remove(&replaced);
        }
        if is_missing { Outcome::StoredWithoutShards } else { Outcome::Stored }
    }

    /// Applies the writes of one entry, which name distinct sectors.
    pub fn apply_entry(
        &mut self,
        version: Version,
        writes: Vec<ProvisionalWrite>,
        stable: Version,
        outcomes: &mut Vec<(SectorIndex, Version, Outcome)>,
    ) {
        self.prefetch_cells(writes.iter().map(|write| write.sector));
        for ProvisionalWrite { sector, is_missing, primary, spare } in writes {
            let outcome = self.admit(sector, version, is_missing, Origin::Log);
            if matches!(outcome, Outcome::Stored | Outcome::StoredWithoutShards) {
                let primary = primary.into_committed();
                self.get_cell_mut(sector).copy_from_slice(&primary);
                self.release_cell(primary);
            }
            if outcome.is_logged() && version > stable {
                self.spares.insert((version, sector), spare.into_committed());
            }
            outcomes.push((sector, version, outcome));
        }
        self.newest_version = self.newest_version.max(version);
    }

    /// Stores a write that is already known to be committed.
    pub fn store_committed(&mut self, write: SectorShards<'_>, stable: Version, origin: Origin) -> Outcome {
        let SectorShards { sector, version, content } = write;
        let (primary, spare) = split_content(content);
        let outcome = self.admit(sector, version, primary == CellValue::Missing, origin);
        if matches!(outcome, Outcome::Stored | Outcome::StoredWithoutShards) {
            let range = self.get_cell_range(sector);
            self.codec.write(
                &mut (*self.table).as_mut()[range],
                get_primary_address(sector),
                version,
                primary,
            );
            self.newest_version = self.newest_version.max(version);
        }
        if outcome.is_logged() && version > stable {
            let spare = self.create_cell(get_spare_address(sector), version, spare);
            self.spares.insert((version, sector), spare);
        }
        outcome
    }

    /// Records that the version of `sector` is not known, unless a write since the join has replaced it.
    pub fn invalidate_unwritten(&mut self, sector: SectorIndex) -> bool {
        let cell = self.get_cell_mut(sector);
        let is_unwritten = cell::is_unwritten(cell);
        if is_unwritten {
            cell::invalidate(cell);
        }
        is_unwritten
    }

    pub fn has_removable_spares(&self, stable: Version) -> bool {
        self.spares.first_key_value().is_some_and(|(&(version, _), _)| version <= stable)
    }

    pub fn remove_spares(&mut self, stable: Version) {
        for _ in 0..SPARE_REMOVAL_STEP {
            if !self.has_removable_spares(stable) {
                break;
            }
            if let Some((_, spare)) = self.spares.pop_first() {
                self.release_cell(spare);
            }
        }
    }

    /// Returns the table's version of `sector` if it is above `version` and its tag is good.
    pub fn find_newer_version(&self, sector: SectorIndex, version: Version) -> Option<Version> {
        let cell = Some(self.get_cell(sector)).filter(|cell| cell::peek_version(cell) > version)?;
        Some(self.codec.read(cell, get_primary_address(sector))?.0)
    }

    pub fn is_intact(&self, sector: SectorIndex) -> bool {
        let checked = self.read_table(sector);
        !checked.has_bad_tag && !matches!(checked.shards.content, Content::Data { primary: None, .. })
    }

    /// Returns the committed version of `sector`, with its spare if that still exists.
    pub fn read_table(&self, sector: SectorIndex) -> CheckedShards<'_> {
        let Some((version, primary)) = self.codec.read(self.get_cell(sector), get_primary_address(sector))
        else {
            let shards = SectorShards { sector, version: Version(0), content: Content::Unknown };
            return CheckedShards { shards, has_bad_tag: true };
        };
        let spare = self.spares.get(&(version, sector));
        let spare = spare.map_or(Some(CellValue::Missing), |cell| {
            self.read_version((cell, None), get_spare_address(sector), version)
        });
        combine_cells(sector, version, Some(primary), spare)
    }

    /// `tag` is set for a provisional cell.
    fn read_version<'a>(
        &self,
        (cell, tag): (&'a [u8], Option<&Tag>),
        address: CellAddress,
        version: Version,
    ) -> Option<CellValue<'a>> {
        if cell.is_empty() {
            return Some(CellValue::Missing);
        }
        let checked = self.codec.read_with_tag(cell, tag.or(cell.first_chunk())?, address);
        checked.filter(|&(stored, _)| stored == version).map(|(_, value)| value)
    }

    /// Returns the logged writes above `after`, in order of version. Superseded writes are not logged.
    pub fn iter_log(&self, after: Version) -> impl Iterator<Item = CheckedShards<'_>> {
        let committed =
            self.spares.range((after.next(), SectorIndex(0))..).map(|(&(version, sector), spare)| {
                (version, sector, (self.get_cell(sector), None), (&**spare, None))
            });
        let provisional = self.provisional.range(after.next()..).flat_map(|(&version, writes)| {
            writes.iter().map(move |ProvisionalWrite { sector, primary, spare, .. }| {
                (version, *sector, (&*primary.bytes, Some(&primary.tag)), (&*spare.bytes, Some(&spare.tag)))
            })
        });
        committed.chain(provisional).map(|(version, sector, primary, spare)| {
            let primary = self.read_version(primary, get_primary_address(sector), version);
            combine_cells(
                sector,
                version,
                primary,
                self.read_version(spare, get_spare_address(sector), version),
            )
        })
    }

    pub fn wipe(&mut self) {
        self.roll_back();
        self.spares.clear();
        // Writing to an untouched page would make the kernel allocate it.
        let cells = (*self.table).as_mut().chunks_exact_mut(self.cell_bytes);
        cells.filter(|cell| !cell::is_unwritten(cell)).for_each(wipe);
    }
}

/// `None` is a cell that failed its check.
fn combine_cells<'a>(
    sector: SectorIndex,
    version: Version,
    primary: Option<CellValue<'a>>,
    spare: Option<CellValue<'a>>,
) -> CheckedShards<'a> {
    let content = match (primary, spare) {
        (Some(CellValue::Empty), _) | (_, Some(CellValue::Empty)) => Content::Empty,
        _ => Content::Data {
            primary: primary.and_then(CellValue::get_shard),
            spare: spare.and_then(CellValue::get_shard),
        },
    };
    CheckedShards {
        shards: SectorShards { sector, version, content },
        has_bad_tag: primary.is_none() || spare.is_none(),
    }
}
