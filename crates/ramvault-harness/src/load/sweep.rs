//! Untimed passes over a whole volume: survey, fill and verify.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ramvault::{Error, SectorState, block_on};

use super::VolumeTarget;
use super::content::parse_content;
use super::driver::get_max_thread_count;
use super::volume::{Failure, observe_sector};

/// Well within the default `max_open_operations`.
const MAX_OPEN_OPERATIONS: u64 = 12_288;
const OPEN_CHUNKS_PER_THREAD: usize = 2;
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
pub enum SweepError {
    #[error("sector {sector} holds data that no benchmark wrote; a benchmark overwrites every sector")]
    ForeignData { sector: u64 },
    #[error(
        "sector {sector} is discarded, and a benchmark would overwrite its tombstone; pass --overwrite-discarded to do that"
    )]
    Tombstone { sector: u64 },
    #[error("sector {sector}: {error}")]
    Volume { sector: u64, error: Error },
    #[error("wrong answer for sector {sector}: {description}")]
    Mismatch { sector: u64, description: String },
}

/// Proof that a volume holds no data but a benchmark's, with the sectors that a fill must write.
pub struct SectorSurvey {
    empty_sectors: Vec<u64>,
}

impl SectorSurvey {
    /// For a volume that is known never to have been written.
    pub fn assume_empty(capacity: u64) -> Self {
        Self { empty_sectors: (0..capacity).collect() }
    }

    pub fn get_empty_count(&self) -> u64 {
        self.empty_sectors.len() as u64
    }
}

/// Each pass blocks, retries transient errors, and calls `on_progress` with each increment in sectors.
impl VolumeTarget {
    /// Surveys the volume, then fills it.
    pub fn prepare(&self) -> Result<(), SweepError> {
        self.fill(&self.survey_sectors(false, |_| ())?, |_| ())
    }

    /// Reads every sector, and fails if one holds data that no benchmark wrote. A tombstone names no writer, so it
    /// needs `overwrite_discarded`.
    pub fn survey_sectors(
        &self,
        overwrite_discarded: bool,
        on_progress: impl Fn(u64) + Sync,
    ) -> Result<SectorSurvey, SweepError> {
        let empty_sectors = &Mutex::new(Vec::new());
        let survey_sector = |sector| {
            let operation = self.volume().read(sector);
            async move {
                let answer = operation.await.map_err(|error| SweepError::Volume { sector, error })?;
                match answer.data() {
                    None if answer.state() == SectorState::Discarded && !overwrite_discarded => {
                        return Err(SweepError::Tombstone { sector });
                    }
                    None => empty_sectors.lock().push(sector),
                    Some(data) => {
                        _ = parse_content(sector, data).ok_or(SweepError::ForeignData { sector })?
                    }
                }
                Ok(())
            }
        };
        run_sweep(self.volume().capacity(), survey_sector, on_progress)?;
        Ok(SectorSurvey { empty_sectors: std::mem::take(&mut empty_sectors.lock()) })
    }

    /// Writes every sector that `survey` found unwritten or discarded.
    pub fn fill(&self, survey: &SectorSurvey, on_progress: impl Fn(u64) + Sync) -> Result<(), SweepError> {
        let fill_sector = |index: u64| {
            let sector = survey.empty_sectors[index as usize];
            let operation = self.write_sector(sector, false);
            async move {
                operation.await.map_err(|failure| match failure {
                    Failure::Error(error) => SweepError::Volume { sector, error },
                    Failure::Mismatch(mismatch) => {
                        SweepError::Mismatch { sector, description: mismatch.to_string() }
                    }
                })
            }
        };
        run_sweep(survey.get_empty_count(), fill_sector, on_progress)
    }

    /// Reads every sector that this target has written, and returns the sum of their balances. Transfers
    /// leave it at 0.
    pub fn sum_balances(&self) -> Result<i64, SweepError> {
        let (sectors, sum) = (self.0.verifier.list_written_sectors(), &AtomicI64::new(0));
        let add_balance = |index: u64| {
            let sector = sectors[index as usize];
            let operation = self.volume().read(sector);
            async move {
                let answer = operation.await.map_err(|error| SweepError::Volume { sector, error })?;
                sum.fetch_add(
                    self.0.verifier.get_balance(observe_sector(sector, &answer).value),
                    Ordering::Relaxed,
                );
                Ok(())
            }
        };
        run_sweep(sectors.len() as u64, add_balance, |_| ())?;
        Ok(sum.load(Ordering::Relaxed))
    }

    /// Reads every sector, and returns the number of wrong answers. Freshness is known only for the
    /// sectors that this target has read or written.
    pub fn verify_all(&self, on_progress: impl Fn(u64) + Sync) -> Result<u64, SweepError> {
        let mismatch_count = &AtomicU64::new(0);
        let verify_sector = |sector| {
            let operation = self.read_sector(sector);
            async move {
                match operation.await {
                    Ok(()) => {}
                    Err(Failure::Error(error)) => return Err(SweepError::Volume { sector, error }),
                    Err(Failure::Mismatch(mismatch)) => {
                        self.record_mismatch(sector, mismatch);
                        mismatch_count.fetch_add(1, Ordering::Relaxed);
                    }
                }
                Ok(())
            }
        };
        run_sweep(self.get_sector_count(), verify_sector, on_progress)?;
        Ok(mismatch_count.load(Ordering::Relaxed))
    }

    /// The volume's capacity before any migration.
    pub fn get_sector_count(&self) -> u64 {
        self.0.verifier.get_capacity()
    }
}

/// Calls `submit` for each index below `count`, in chunks. Submitting one operation per completion
/// would leave the arrays nothing to batch.
fn run_sweep<F: Future<Output = Result<(), SweepError>>>(
    count: u64,
    submit: impl Fn(u64) -> F + Sync,
    on_progress: impl Fn(u64) + Sync,
) -> Result<(), SweepError> {
    let has_failed = AtomicBool::new(false);
    let thread_count = get_max_thread_count() as u64;
    let chunk_length = MAX_OPEN_OPERATIONS / thread_count / OPEN_CHUNKS_PER_THREAD as u64;
    let run_thread = |thread_index: u64| {
        let chunk_starts =
            (thread_index * chunk_length..count).step_by((thread_count * chunk_length) as usize);
        let mut chunks = chunk_starts
            .take_while(|_| !has_failed.load(Ordering::Relaxed))
            .map(|start| (start, Vec::from_iter((start..count.min(start + chunk_length)).map(&submit))));
        let mut window: VecDeque<_> = chunks.by_ref().take(OPEN_CHUNKS_PER_THREAD).collect();
        while let Some((start, operations)) = window.pop_front() {
            let operation_count = operations.len();
            // The last operation usually finishes last, so waiting for it first saves a wakeup for each other one.
            for (offset, operation) in operations.into_iter().enumerate().rev() {
                wait_with_retries(operation, || submit(start + offset as u64))
                    .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))?;
            }
            on_progress(operation_count as u64);
            window.extend(chunks.next());
        }
        Ok(())
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || run_thread(index))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sweep thread panicked"))
    })
}

fn wait_with_retries<F: Future<Output = Result<(), SweepError>>>(
    operation: F,
    resubmit: impl Fn() -> F,
) -> Result<(), SweepError> {
    let mut result = block_on(operation);
    let mut first_failure = None;
    while let Err(SweepError::Volume { error, .. }) = &result
        && matches!(
            error,
            Error::Unavailable { .. } | Error::Overloaded { .. } | Error::OutcomeUnknown { .. }
        )
    {
        match first_failure {
            None => first_failure = Some(Instant::now()),
            Some(instant) if instant.elapsed() < RETRY_TIMEOUT => thread::sleep(RETRY_INTERVAL),
            Some(_) => break,
        }
        result = block_on(resubmit());
    }
    result
}
