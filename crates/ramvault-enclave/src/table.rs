//! The mapping that holds one member's cells: its creation, its population and its wipe.

use std::io;
use std::ops::Range;
use std::sync::{Arc, PoisonError, RwLock};

use memmap2::{Advice, MmapMut};
use ramvault_codec::wipe;
use rustix::mm::madvise;

use crate::control::RequestError;

/// One huge page. Each call holds the address space's lock, for which a lane's heap may wait.
pub(crate) const STEP_BYTES: usize = 2 << 20;

/// Dropping it wipes the cells, whatever state their member is in.
pub(crate) struct Table {
    mapping: MmapMut,
    range: TableRange,
}

/// The addresses of a [`Table`], which may have been dropped since.
#[derive(Clone)]
pub(crate) struct TableRange {
    pub(crate) address: usize,
    pub(crate) byte_count: usize,
    /// The member's own arrays with an item for each cell, which are populated with the cells.
    pub(crate) metadata_addresses: [Range<usize>; 2],
    /// A reader keeps the table mapped.
    is_mapped: Arc<RwLock<bool>>,
}

impl Table {
    /// Maps zeroed memory in constant time. The kernel backs each page when it is first written.
    pub(crate) fn map(table_bytes: u64) -> Result<Self, RequestError> {
        let mapping = MmapMut::map_anon(table_bytes as usize)
            .and_then(|mapping| mapping.advise(Advice::DontDump).map(|()| mapping))
            .map_err(|error| {
                RequestError::from_system_call(format!("map a table of {table_bytes} bytes"), error)
            })?;
        // The host disables huge pages for itself, and this process inherits that.
        let result = rustix::thread::disable_transparent_huge_pages(false).map_err(io::Error::from);
        if let Err(error) = result.and_then(|()| mapping.advise(Advice::HugePage)) {
            tracing::info!(%error, "the table uses small pages");
        }
        let (address, byte_count) = (mapping.as_ptr().expose_provenance(), mapping.len());
        let (metadata_addresses, is_mapped) = (Default::default(), Arc::new(RwLock::new(true)));
        Ok(Self { mapping, range: TableRange { address, byte_count, metadata_addresses, is_mapped } })
    }

    pub(crate) fn get_range(&self) -> TableRange {
        self.range.clone()
    }
}

impl AsRef<[u8]> for Table {
    fn as_ref(&self) -> &[u8] {
        &self.mapping
    }
}

impl AsMut<[u8]> for Table {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.mapping
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        *self.range.is_mapped.write().unwrap_or_else(PoisonError::into_inner) = false;
        for step in self.mapping.chunks_mut(STEP_BYTES) {
            wipe_written_pages(step);
            // One `munmap` of all pages would hold the address space's lock until the last is freed.
            // SAFETY: `step` is borrowed exclusively, and holds only zeros before and after the call.
            let _ = unsafe {
                madvise(step.as_mut_ptr().cast(), step.len(), rustix::mm::Advice::LinuxDontneedLocked)
            };
        }
    }
}

/// `bytes` starts at a page. Writing to any other page would make the kernel allocate it.
fn wipe_written_pages(bytes: &mut [u8]) {
    let page_bytes = rustix::param::page_size();
    // After a failure of `mincore`, each page counts as resident.
    let mut residency = vec![1; bytes.len().div_ceil(page_bytes)];
    // SAFETY: `residency` has one byte for each page of `bytes`.
    unsafe { libc::mincore(bytes.as_mut_ptr().cast(), bytes.len(), residency.as_mut_ptr()) };
    for (page, flags) in bytes.chunks_mut(page_bytes).zip(residency) {
        if flags & 1 == 1 && page.iter().fold(0, |union, byte| union | byte) != 0 {
            wipe(page);
        }
    }
}

impl TableRange {
    /// A later table can have the addresses of a dropped one.
    pub(crate) fn is_same_table(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.is_mapped, &other.is_mapped)
    }

    /// Has the kernel back `STEP_BYTES` from `offset` on, and their metadata.
    pub(crate) fn populate_step(&self, offset: usize) -> Option<()> {
        let _guard = self.is_mapped.read().ok().filter(|is_mapped| **is_mapped)?;
        let offsets = [offset, self.byte_count.min(offset + STEP_BYTES)];
        let cell_addresses = self.address..self.address + self.byte_count;
        // The metadata goes first: a store reads it before it writes it, so each of its pages would fault twice.
        self.metadata_addresses.iter().chain([&cell_addresses]).try_for_each(|addresses| {
            let scale =
                |offset| (offset as u128 * addresses.len() as u128 / self.byte_count as u128) as usize;
            let [start, end] = offsets.map(|offset| addresses.start + scale(offset));
            populate_pages(start..end)
        })
    }
}

fn populate_pages(addresses: Range<usize>) -> Option<()> {
    let start = addresses.start - addresses.start % rustix::param::page_size();
    let pointer = std::ptr::without_provenance_mut(start);
    // SAFETY: Populating changes no contents, and fails for an address that is not mapped.
    unsafe { madvise(pointer, addresses.end - start, rustix::mm::Advice::LinuxPopulateWrite) }.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wipes_each_written_page_and_the_partial_last_one() {
        let mut table = Table::map(5 * STEP_BYTES as u64 + 100).unwrap();
        for offset in [0, 4095, 3 * STEP_BYTES + 1, 5 * STEP_BYTES + 99] {
            table.as_mut()[offset] = 1;
        }
        wipe_written_pages(table.as_mut());
        assert!(table.as_ref().iter().all(|byte| *byte == 0));
    }

    #[test]
    fn a_step_populates_the_same_fraction_of_the_metadata() {
        let (page_bytes, table) = (rustix::param::page_size(), Table::map(4 * STEP_BYTES as u64).unwrap());
        let mut metadata = MmapMut::map_anon(8 * page_bytes).unwrap();
        metadata.advise(Advice::NoHugePage).ok();
        let (mut range, start) = (table.get_range(), metadata.as_ptr().addr());
        range.metadata_addresses[1] = start + 16..start + metadata.len() - 16;
        assert_eq!(range.populate_step(STEP_BYTES), Some(()));
        let mut residency = [0; 8];
        // SAFETY: `residency` has one byte for each page of `metadata`.
        unsafe { libc::mincore(metadata.as_mut_ptr().cast(), metadata.len(), residency.as_mut_ptr()) };
        assert_eq!(residency, [0, 0, 1, 1, 0, 0, 0, 0]);
    }

    #[test]
    fn does_not_populate_the_addresses_of_a_dropped_table() {
        let table = Table::map(4096).unwrap();
        let range = table.get_range();
        assert_eq!(range.populate_step(0), Some(()));
        drop(table);
        let _next_table = Table::map(4096).unwrap();
        assert_eq!(range.populate_step(0), None);
    }
}
