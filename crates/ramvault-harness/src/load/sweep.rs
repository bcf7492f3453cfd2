//! Untimed passes over a whole volume: survey, fill and verify.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ramvault::{Error, block_on};

use super::VolumeTarget;
use super::content::parse_content;
use super::driver::get_max_thread_count;
use super::volume::Failure;

const OPEN_OPERATIONS_PER_THREAD: usize = 1024;
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
pub enum SweepError {
    #[error("sector {sector} holds data that no benchmark wrote; a benchmark overwrites every sector")]
    ForeignData { sector: u64 },
    #[error("sector {sector}: {error}")]
    Volume { sector: u64, error: Error },
    #[error("wrong answer for sector {sector}: {description}")]
    Mismatch { sector: u64, description: String },
}

/// Proof that a volume holds no data but a benchmark's, with the sectors that a fill must write.
pub struct Survey {
    empty_sectors: Vec<u64>,
}

impl Survey {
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
        self.fill(&self.survey(|_| ())?, |_| ())
    }

    /// Reads every sector, and fails if one holds data that no benchmark wrote.
    pub fn survey(&self, on_progress: impl Fn(u64) + Sync) -> Result<Survey, SweepError> {
        let empty_sectors = &Mutex::new(Vec::new());
        let survey_sector = |sector| {
            let operation = self.volume().read(sector);
            async move {
                match operation.await.map_err(|error| SweepError::Volume { sector, error })?.data() {
                    None => empty_sectors.lock().push(sector),
                    Some(data) => {
                        _ = parse_content(sector, data).ok_or(SweepError::ForeignData { sector })?
                    }
                }
                Ok(())
            }
        };
        run_sweep(self.volume().capacity(), survey_sector, on_progress)?;
        Ok(Survey { empty_sectors: std::mem::take(&mut empty_sectors.lock()) })
    }

    /// Writes every sector that `survey` found unwritten or discarded.
    pub fn fill(&self, survey: &Survey, on_progress: impl Fn(u64) + Sync) -> Result<(), SweepError> {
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
        run_sweep(self.volume().capacity(), verify_sector, on_progress)?;
        Ok(mismatch_count.load(Ordering::Relaxed))
    }
}

/// Calls `submit` for each index below `count`, with a sliding window of open operations per thread.
fn run_sweep<F: Future<Output = Result<(), SweepError>>>(
    count: u64,
    submit: impl Fn(u64) -> F + Sync,
    on_progress: impl Fn(u64) + Sync,
) -> Result<(), SweepError> {
    const PROGRESS_STEP: u64 = 256;
    let has_failed = AtomicBool::new(false);
    let thread_count = get_max_thread_count() as u64;
    let run_thread = |thread_index: u64| {
        let range = count * thread_index / thread_count..count * (thread_index + 1) / thread_count;
        let mut unsubmitted = range.clone();
        let mut window = VecDeque::new();
        for index in range.clone().take_while(|_| !has_failed.load(Ordering::Relaxed)) {
            window.extend(unsubmitted.by_ref().take(OPEN_OPERATIONS_PER_THREAD - window.len()).map(&submit));
            let operation = window.pop_front().expect("the operation for index was submitted");
            wait_with_retries(operation, || submit(index))
                .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))?;
            if (index + 1 - range.start).is_multiple_of(PROGRESS_STEP) {
                on_progress(PROGRESS_STEP);
            }
        }
        on_progress((range.end - range.start) % PROGRESS_STEP);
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
