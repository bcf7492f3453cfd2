//! Reads and changes the memory of an enclave process, as a hostile host with physical access would.
//!
//! Enclaves are non-dumpable, so this needs root or `CAP_SYS_PTRACE`.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;

use procfs_core::FromBufRead;
use procfs_core::process::{MemoryMap, MemoryMaps, VmFlags};
use ramvault_codec::Geometry;
use ramvault_protocol::{CellLayout, SectorIndex};

pub struct EnclaveMemory {
    pid: u32,
    file: File,
    table_address: u64,
    cell_bytes: usize,
}

impl EnclaveMemory {
    /// Fails with `PermissionDenied` without `CAP_SYS_PTRACE`, and with `NotFound` before the enclave has a table.
    pub fn open(pid: u32, geometry: Geometry) -> io::Result<Self> {
        // The table is the only writable mapping that is excluded from core dumps.
        let table = list_writable_mappings(pid)?
            .into_iter()
            .find(|mapping| mapping.extension.vm_flags.contains(VmFlags::DD));
        let table = table
            .ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("pid {pid} has no table")))?;
        Self::open_table(pid, geometry, table.address.0)
    }

    /// Like `open`, for one of an enclave's tables. `table_address` is in its member's status.
    pub fn open_table(pid: u32, geometry: Geometry, table_address: u64) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
        Ok(Self { pid, file, table_address, cell_bytes: CellLayout::get_cell_bytes(geometry) })
    }

    /// Returns the header and the shard; see [`CellLayout`]. `index` must be below the array's `sector_count`.
    pub fn read_cell(&self, index: SectorIndex) -> io::Result<Vec<u8>> {
        let mut cell = vec![0; self.cell_bytes];
        self.file.read_exact_at(&mut cell, self.get_cell_address(index))?;
        Ok(cell)
    }

    pub fn write_cell(&self, index: SectorIndex, cell: &[u8]) -> io::Result<()> {
        assert_eq!(cell.len(), self.cell_bytes, "`cell` must be one whole cell");
        self.file.write_all_at(cell, self.get_cell_address(index))
    }

    /// Returns a copy of each writable mapping: the table, the heap with its free chunks, and the stacks.
    pub fn dump_writable_memory(&self) -> io::Result<Vec<Vec<u8>>> {
        let read_mapping = |MemoryMap { address: (start, end), .. }| {
            let mut bytes = vec![0; (end - start) as usize];
            self.file.read_exact_at(&mut bytes, start).map(|()| bytes)
        };
        list_writable_mappings(self.pid)?.into_iter().map(read_mapping).collect()
    }

    fn get_cell_address(&self, index: SectorIndex) -> u64 {
        self.table_address + u64::from(index.0) * self.cell_bytes as u64
    }
}

fn list_writable_mappings(pid: u32) -> io::Result<Vec<MemoryMap>> {
    let text = fs::read(format!("/proc/{pid}/smaps"))?;
    let mappings = MemoryMaps::from_buf_read(&text[..]).map_err(io::Error::other)?;
    Ok(mappings.into_iter().filter(|mapping| mapping.extension.vm_flags.contains(VmFlags::WR)).collect())
}
