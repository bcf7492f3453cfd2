//! Reads many sectors with one command and one event. All scans share one window, so together they yield to callers.

use std::time::Duration;

use super::bulk_window::BulkWindow;
use super::read_token::ReadResult;
use super::{SnapshotId, VolumeState};
use crate::{ArrayCommand, Cap, SectorIndex, Timestamp};

/// An older batch leaves the window, because its array may be silent.
const MAX_BATCH_AGE: Duration = Duration::from_millis(500);
/// Half of a writer's `read_batches`, so that the callers' reads have the others.
const MAX_ARRAY_BATCH_COUNT: usize = 8;

/// Who gets the results of a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BulkPurpose {
    Lines,
    Preload,
    Snapshot(SnapshotId),
}

struct OpenBatch {
    token: u64,
    array: usize,
    purpose: BulkPurpose,
    start_time: Timestamp,
    length: usize,
    /// The sectors without a result.
    open_count: usize,
}

pub(super) struct BulkReads {
    /// Oldest first.
    batches: Vec<OpenBatch>,
    last_token: u64,
    window: BulkWindow,
}

impl BulkReads {
    pub fn new(max_batch_length: usize) -> Self {
        Self { batches: Vec::new(), last_token: 0, window: BulkWindow::new(max_batch_length) }
    }

    pub fn count_open_sectors(&self, purpose: BulkPurpose) -> usize {
        self.batches.iter().filter(|batch| batch.purpose == purpose).map(|batch| batch.open_count).sum()
    }

    /// The results of the open batches of `purpose` are ignored.
    pub fn cancel_batches(&mut self, purpose: BulkPurpose) {
        self.batches.retain(|batch| batch.purpose != purpose);
    }
}

impl<C> VolumeState<C> {
    /// Returns the most sectors of a batch that may start now, or `None` if none may.
    pub(super) fn get_bulk_batch_length(&self) -> Option<usize> {
        let window = &self.bulk_reads.window;
        let sector_count =
            self.iter_recent_batches().map(|batch| batch.length).sum::<usize>() + window.get_batch_length();
        (!Cap::PreloadSectors.mark_if(sector_count > window.get_sector_count()) && !self.has_write_backlog())
            .then(|| window.get_batch_length())
    }

    fn iter_recent_batches(&self) -> impl Iterator<Item = &OpenBatch> {
        let batches = self.bulk_reads.batches.iter().rev();
        batches.take_while(|batch| self.now < batch.start_time.saturating_add(MAX_BATCH_AGE))
    }

    /// Like `get_bulk_batch_length`, for the scan of snapshot `id`. It may always have one batch open, because backups
    /// must finish beside any load.
    pub(super) fn get_scan_batch_length(
        &self,
        id: SnapshotId,
        array: usize,
        array_count: usize,
    ) -> Option<usize> {
        let purpose = BulkPurpose::Snapshot(id);
        let is_starved = self.can_answer_reads(array)
            && !self.iter_recent_batches().any(|batch| batch.purpose == purpose)
            && !self.bulk_reads.batches.iter().any(|batch| (batch.array, batch.purpose) == (array, purpose));
        match is_starved {
            true => Some(self.bulk_reads.window.get_batch_length()),
            false => self.get_bulk_batch_length().filter(|_| self.can_start_bulk_read(array, array_count)),
        }
    }

    pub(super) fn can_answer_reads(&self, array: usize) -> bool {
        self.arrays[array].is_attached && self.arrays[array].unavailability.is_none()
    }

    /// Whether `array` may get a batch: nothing waits for a read from it. Each of the `array_count` arrays that a scan has yet to finish gets an equal
    /// share of the window, so that a silent one cannot take all of it.
    pub(super) fn can_start_bulk_read(&self, array: usize, array_count: usize) -> bool {
        let BulkReads { batches, window, .. } = &self.bulk_reads;
        let share = window.get_sector_count().div_ceil(window.get_batch_length() * array_count);
        self.can_answer_reads(array)
            && self.arrays[array].open_load_count == 0
            && batches.iter().filter(|batch| batch.array == array).count() < share.min(MAX_ARRAY_BATCH_COUNT)
    }

    /// `indexes` must be distinct, and not empty. Each gets one result, with the guarantees of [`ArrayCommand::Read`].
    pub(super) fn start_bulk_read(&mut self, array: usize, purpose: BulkPurpose, indexes: Vec<SectorIndex>) {
        self.bulk_reads.last_token += 1;
        let (token, length) = (self.bulk_reads.last_token, indexes.len());
        let batch = OpenBatch { token, array, purpose, start_time: self.now, length, open_count: length };
        self.bulk_reads.batches.push(batch);
        self.counters.home_read_count += if array == self.layout.cache_array() { 0 } else { length as u64 };
        self.commands.push_back((array, ArrayCommand::ReadBulk { token, sectors: indexes }));
    }

    pub(super) fn handle_bulk_results(&mut self, token: u64, results: Vec<(SectorIndex, ReadResult)>) {
        let BulkReads { batches, window, .. } = &mut self.bulk_reads;
        let Some(position) = batches.iter().position(|batch| batch.token == token) else { return };
        batches[position].open_count -= results.len();
        let OpenBatch { array, purpose, start_time, length, open_count, .. } = batches[position];
        if open_count == 0 {
            batches.remove(position);
            window.add_sample(self.now - start_time, length);
        }
        match purpose {
            BulkPurpose::Snapshot(id) => self.handle_scan_bodies(id, array, results),
            BulkPurpose::Lines => self.handle_line_results(results),
            BulkPurpose::Preload => self.handle_preload_results(array, results),
        }
    }
}
