//! Moves the page faults of an attach to other threads, and into the time of its handshakes (`journal/takeover.md`).

use super::VolumeState;
use super::attach::Purpose;
use super::entry_index::EntryIndex;
use super::pool::Pool;
use super::sectors::{EntryKey, SectorEntry};

/// The populated part of the index takes no more memory than the entries.
const SECTORS_PER_LINE: usize = size_of::<SectorEntry>() / size_of::<EntryKey>();
/// The faults of fewer lines take less time than starting a thread.
const MIN_LINE_COUNT: u32 = 4_096;

pub(super) enum Table {
    Entries(Pool<SectorEntry>),
    Index(EntryIndex),
}

/// An empty table of the volume, with resident memory for all lines once [`run`](Self::run) has returned.
pub struct TableJob {
    table: Table,
    line_count: u32,
}

impl TableJob {
    pub fn run(mut self) -> Self {
        match &mut self.table {
            Table::Entries(entries) => entries.populate(self.line_count),
            Table::Index(index) => index.populate(self.line_count as usize * SECTORS_PER_LINE),
        }
        self
    }
}

impl<C> VolumeState<C> {
    /// They are optional. Run each on a thread of its own, and pass it to `finish_table_job` before the first label.
    pub fn create_table_jobs(&self) -> Vec<TableJob> {
        let line_count = self.layout.line_count();
        if self.attach.purpose != Purpose::Attach || line_count < MIN_LINE_COUNT {
            return Vec::new();
        }
        let entries = Table::Entries(Pool::with_capacity(self.sectors.get_entry_capacity()));
        let tables = [entries, Table::Index(EntryIndex::new(self.layout.capacity()))];
        tables.map(|table| TableJob { table, line_count }).into()
    }

    pub fn finish_table_job(&mut self, job: TableJob) {
        self.sectors.replace_empty_table(job.table);
    }
}
