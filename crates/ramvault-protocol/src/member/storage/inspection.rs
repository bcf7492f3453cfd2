//! The simulator's view of a member's memory.

use ramvault_codec::EncryptedHeader;

use super::cell::{self, CellAddress, CellValue};
use super::cell_block::CellBlock;
use crate::member::Member;
use crate::message::Progress;
use crate::{Content, SectorIndex, ShardBatch, Slot, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardLocation {
    Table,
    /// The spare of a committed write.
    Spare,
    Provisional,
    /// A peer's shard, buffered for a decode.
    Buffer,
}

/// One stored cell or buffered shard.
#[derive(Clone, Copy, Debug)]
pub struct HeldShard<'a> {
    pub location: ShardLocation,
    pub sector: SectorIndex,
    /// As stored, which is meaningless unless `is_valid`.
    pub version: Version,
    pub shard_index: usize,
    /// `None` for a discard, for a version stored without shards, and for an invalid cell.
    pub bytes: Option<&'a [u8]>,
    /// Only a cell of the table has one.
    pub header: Option<&'a EncryptedHeader>,
    pub is_discard: bool,
    pub is_valid: bool,
}

impl Member {
    pub fn progress(&self) -> Progress {
        self.get_progress()
    }

    /// Returns whether this joiner still has cells from its time as a candidate.
    pub fn has_retained_table(&self) -> bool {
        self.get_retained_version().is_some()
    }

    /// Visits every written cell and every buffered shard, and checks the cells' tags.
    /// A retired member has none, because its enclave drops it.
    pub fn visit_shards<'a>(&'a self, mut visit: impl FnMut(HeldShard<'a>)) {
        if self.role == crate::member::Role::Retired {
            return;
        }
        let storage = &self.storage;
        let get_shard_index =
            |slot: Slot, is_spare| slot.index() + usize::from(is_spare) * self.geometry.slot_count();
        let mut visit_cell =
            |location, sector, is_spare, cell: &[u8], checked: Option<(Version, CellValue<'a>)>| {
                let value = checked.map(|(_, value)| value);
                visit(HeldShard {
                    location,
                    sector,
                    version: cell::peek_version(cell),
                    shard_index: get_shard_index(self.slot, is_spare),
                    bytes: value.and_then(CellValue::get_shard),
                    header: storage.get_header(sector).filter(|_| location == ShardLocation::Table),
                    is_discard: value == Some(CellValue::Empty),
                    is_valid: value.is_some(),
                });
            };
        let table = storage.get_cells();
        for sector in (0..table.counters.len() as u32).map(SectorIndex) {
            let cell = table.get(sector);
            if storage.counters.get(sector) != cell::UNWRITTEN_COUNTER || !cell::has_zero_header(cell) {
                visit_cell(ShardLocation::Table, sector, false, cell, storage.read_primary(sector, cell));
            }
        }
        let spares =
            storage.spares.iter_after(Version(0)).map(|(_, cell)| (ShardLocation::Spare, true, cell));
        let provisional = storage.provisional.values().flat_map(|entry| {
            let primaries = entry.primaries.iter().map(|cell| (ShardLocation::Provisional, false, cell));
            primaries.chain(entry.spares.iter().map(|cell| (ShardLocation::Provisional, true, cell)))
        });
        for (location, is_spare, cell) in spares.chain(provisional) {
            if let Some(bytes) = cell.bytes {
                let address = CellAddress { sector: cell.sector, is_spare };
                let checked = storage.codec.read_with_tag(bytes, cell.counter, &cell.tag, address);
                visit_cell(location, cell.sector, is_spare, bytes, checked);
            }
        }

        for (slot, shards) in self.recovery.iter_buffers() {
            for write in ShardBatch::iter(shards, self.geometry) {
                let Content::Data { primary, spare } = write.content else { continue };
                for (is_spare, bytes) in
                    [(false, primary), (true, spare)].into_iter().filter(|(_, bytes)| bytes.is_some())
                {
                    visit(HeldShard {
                        location: ShardLocation::Buffer,
                        sector: write.sector,
                        version: write.version,
                        shard_index: get_shard_index(slot, is_spare),
                        bytes,
                        header: None,
                        is_discard: false,
                        is_valid: true,
                    });
                }
            }
        }
    }

    /// Returns the table, in the layout of [`CellLayout`](crate::member::CellLayout).
    pub fn table_mut(&mut self) -> &mut [u8] {
        (*self.storage.table).as_mut()
    }

    /// Forgets the copy of the label of `sector`, like a refill that could not decode it.
    pub fn drop_label(&mut self, sector: SectorIndex) {
        self.storage.labels.mark_unknown(sector);
    }

    /// Returns the counter and the header that anchor the cell of `sector`. Only the enclave's hardware protects them.
    pub fn copy_cell_anchor(&self, sector: SectorIndex) -> (u64, Option<EncryptedHeader>) {
        (self.storage.counters.get(sector), self.storage.headers.get(sector).copied())
    }

    pub fn replace_cell_anchor(
        &mut self,
        sector: SectorIndex,
        (counter, header): (u64, Option<EncryptedHeader>),
    ) {
        self.storage.counters.set(sector, counter);
        self.storage.headers.set(sector, header.as_ref(), true);
        self.storage.counters.set_header_checksum(sector, self.storage.headers.compute_checksum(sector));
    }

    /// Has no effect on a sector without a header. Unless `is_detectable`, the checksum changes too.
    pub fn flip_header_bit(&mut self, sector: SectorIndex, bit: usize, is_detectable: bool) {
        let Some(mut header) = self.storage.headers.get(sector).copied() else { return };
        header[bit / 8 % size_of::<EncryptedHeader>()] ^= 1 << (bit % 8);
        self.storage.headers.set(sector, Some(&header), true);
        if !is_detectable {
            self.storage.counters.set_header_checksum(sector, self.storage.headers.compute_checksum(sector));
        }
    }

    /// Forgets the header of `sector`, without a report that would make the signer write it again.
    pub fn drop_header(&mut self, sector: SectorIndex) {
        self.storage.set_header(sector, None, false);
    }

    /// Flips a bit of the shard of `sector` and gives the cell a valid tag, like a fault just before tagging.
    pub fn flip_bit_and_retag(&mut self, sector: SectorIndex, bit: usize) {
        let cell = self.storage.read_primary(sector, self.storage.get_cells().get(sector));
        let Some((version, CellValue::Shard(shard))) = cell else { return };
        let mut shard = shard.to_vec();
        shard[bit / 8 % self.geometry.shard_bytes()] ^= 1 << (bit % 8);
        self.storage.write_primary(sector, version, CellValue::Shard(&shard));
    }

    /// Returns the spare and provisional cells.
    pub fn iter_log_cells_mut(&mut self) -> impl Iterator<Item = (SectorIndex, &mut [u8])> {
        let provisional =
            self.storage.provisional.values_mut().flat_map(|entry| [&mut entry.primaries, &mut entry.spares]);
        self.storage.spares.iter_blocks_mut().chain(provisional).flat_map(CellBlock::iter_bytes_mut)
    }
}
