//! Reads many sectors with one command and one event. All scans share one window, so together they yield to callers
//! (`journal/flow-control.md`).

use std::time::Duration;

use super::read_token::ReadResult;
use super::{SnapshotId, VolumeState};
use crate::{ArrayCommand, Cap, FlowLimits, FlowWindow, SectorIndex, Timestamp};

/// An older batch leaves the window, because its array may be silent.
const MAX_BATCH_AGE: Duration = Duration::from_millis(500);
/// Half of a writer's `read_batches`, so that the callers' reads have the others.
const MAX_ARRAY_BATCH_COUNT: usize = 8;
/// The largest window, in full batches.
const MAX_BATCH_COUNT: usize = 64;
/// The shortest batch is this fraction of a full one, and occupies a link of 10 Mbit/s for 30 ms.
const MIN_BATCH_DIVISOR: usize = 16;
/// A reply occupies a link for its whole length, so a batch is at most this fraction of the window.
const WINDOW_DIVISOR: usize = 4;
/// Above TCP's shortest retransmission timeout of 200 ms, and below `MAX_BATCH_AGE`.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// At most `BATCHES_PER_LATENCY_STEP` full batches are open for each whole step of the lowest latency, and below one. On a
/// short path, more would take the callers' CPUs before their own latency rises (`journal/kill-during-the-load.md`).
const LATENCY_STEP: Duration = Duration::from_micros(400);
const BATCHES_PER_LATENCY_STEP: usize = 8;
/// For `STARTUP_DURATION`, this much of the lowest latency counts as a queue. The first calls meet the attach and each
/// other's loads, and a larger window would keep their latency high (`journal/tail-on-one-machine.md`).
const STARTUP_QUEUE_DELAY: Duration = Duration::from_millis(4);
const STARTUP_DURATION: Duration = Duration::from_secs(1);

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
    /// In sectors.
    window: FlowWindow,
    max_batch_length: usize,
    /// Of all batches and commits.
    min_latency: Option<Duration>,
    /// The times of the first and the last call of `record_latency`.
    sampling_times: Option<(Timestamp, Timestamp)>,
    /// When the next batch is due beside callers.
    pacing_time: Timestamp,
}

impl BulkReads {
    pub fn new(max_batch_length: usize) -> Self {
        let window = FlowWindow::new(FlowLimits {
            min_size: max_batch_length.div_ceil(MIN_BATCH_DIVISOR),
            initial_size: max_batch_length.div_ceil(WINDOW_DIVISOR),
            max_size: max_batch_length * MAX_BATCH_COUNT,
            max_queue_delay: MAX_QUEUE_DELAY,
        });
        Self {
            batches: Vec::new(),
            last_token: 0,
            window,
            max_batch_length,
            min_latency: None,
            sampling_times: None,
            pacing_time: Timestamp::ZERO,
        }
    }

    /// Zero is no measurement.
    pub fn record_latency(&mut self, now: Timestamp, latency: Duration) {
        self.sampling_times.get_or_insert((now, now)).1 = now;
        if !latency.is_zero() {
            self.min_latency = Some(self.min_latency.map_or(latency, |min_latency| min_latency.min(latency)));
        }
    }

    fn count_latency_steps(&self) -> usize {
        let is_starting = self.sampling_times.is_none_or(|(first, last)| last - first < STARTUP_DURATION);
        let queue_delay = if is_starting { STARTUP_QUEUE_DELAY } else { Duration::ZERO };
        let latency = self.min_latency.unwrap_or_default().saturating_sub(queue_delay);
        let step_count = latency.as_micros() / LATENCY_STEP.as_micros();
        step_count.clamp(1, MAX_BATCH_COUNT as u128) as usize
    }

    /// Whether the signer's threads limit the reads, and not the network.
    pub fn is_path_short(&self) -> bool {
        self.count_latency_steps() == 1
    }

    fn get_window_size(&self) -> usize {
        self.window
            .get_size()
            .min(self.count_latency_steps() * BATCHES_PER_LATENCY_STEP * self.max_batch_length)
    }

    fn get_batch_length(&self) -> usize {
        let min_length = self.max_batch_length.div_ceil(MIN_BATCH_DIVISOR);
        (self.get_window_size() / WINDOW_DIVISOR).clamp(min_length, self.max_batch_length)
    }

    /// Events are irregular, so a part of the window may start at once. Batches that were not paced leave no debt.
    fn advance_pacing_time(&mut self, now: Timestamp, batch_length: usize) {
        let credit = self.window.get_pacing_interval(self.window.get_size() / WINDOW_DIVISOR);
        self.pacing_time = self.pacing_time.clamp(now.saturating_sub(credit), now)
            + self.window.get_pacing_interval(batch_length);
    }

    pub fn has_batch_capacity(&self, array: usize, max_count: usize) -> bool {
        self.batches.iter().filter(|batch| batch.array == array).count()
            < max_count.min(MAX_ARRAY_BATCH_COUNT)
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
        if self.is_bulk_read_paced() {
            return None;
        }
        let batch_length = self.bulk_reads.get_batch_length();
        let sector_count = self.iter_recent_batches().map(|batch| batch.length).sum::<usize>() + batch_length;
        (!Cap::PreloadSectors.mark_if(sector_count > self.bulk_reads.get_window_size())
            && !self.has_write_backlog())
        .then_some(batch_length)
    }

    pub(super) fn has_open_calls(&self) -> bool {
        self.awaited_write_count > 0 || self.open_load_count > 0
    }

    /// Batches that start together also return together, and delay the callers' replies by the whole window. The wait
    /// needs no timer, because the open batch's reply and the callers' events check it again.
    fn is_bulk_read_paced(&self) -> bool {
        self.now < self.bulk_reads.pacing_time
            && self.has_open_calls()
            && self.iter_recent_batches().next().is_some()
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
            true => Some(self.bulk_reads.get_batch_length()),
            false => self.get_bulk_batch_length().filter(|_| self.can_start_bulk_read(array, array_count)),
        }
    }

    pub(super) fn can_answer_reads(&self, array: usize) -> bool {
        self.arrays[array].is_attached && self.arrays[array].unavailability.is_none()
    }

    /// Whether `array` may get a batch. Each of the `array_count` arrays that a scan has yet to finish gets an equal
    /// share of the window, so that a silent one cannot take all of it.
    pub(super) fn can_start_bulk_read(&self, array: usize, array_count: usize) -> bool {
        let reads = &self.bulk_reads;
        let share = reads.get_window_size().div_ceil(reads.get_batch_length() * array_count);
        self.can_answer_reads(array)
            && (self.arrays[array].open_load_count == 0 || !reads.is_path_short())
            && reads.has_batch_capacity(array, share)
    }

    /// `indexes` must be distinct, and not empty. Each gets one result, with the guarantees of [`ArrayCommand::Read`].
    pub(super) fn start_bulk_read(&mut self, array: usize, purpose: BulkPurpose, indexes: Vec<SectorIndex>) {
        self.bulk_reads.last_token += 1;
        let (token, length) = (self.bulk_reads.last_token, indexes.len());
        let batch = OpenBatch { token, array, purpose, start_time: self.now, length, open_count: length };
        self.bulk_reads.batches.push(batch);
        self.bulk_reads.advance_pacing_time(self.now, length);
        if self.has_open_calls() {
            self.bulk_reads.window.end_slow_start();
        }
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
            window.record_delivery(self.now, self.now - start_time, length);
            self.bulk_reads.record_latency(self.now, self.now - start_time);
        }
        match purpose {
            BulkPurpose::Snapshot(id) => self.handle_scan_bodies(id, array, results),
            BulkPurpose::Lines => self.handle_line_results(results),
            BulkPurpose::Preload => self.handle_preload_results(array, results),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latency_that_the_startup_explains_makes_a_path_long_only_if_it_lasts() {
        for (later_latency, is_path_short) in [(LATENCY_STEP, true), (STARTUP_QUEUE_DELAY, false)] {
            let mut reads = BulkReads::new(128);
            reads.record_latency(Timestamp::ZERO, STARTUP_QUEUE_DELAY);
            assert!(reads.is_path_short());
            reads.record_latency(STARTUP_DURATION / 2, later_latency);
            reads.record_latency(STARTUP_DURATION, Duration::ZERO);
            assert_eq!(reads.is_path_short(), is_path_short);
        }
    }
}
