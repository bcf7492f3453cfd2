//! Makes the target equal to the source, in passes.
//!
//! A sector is done only when a read of both volumes finds it equal. So the pass after a write verifies
//! it, a failed operation is retried by the next pass, and an interrupted copy needs no checkpoint.

use std::collections::{BTreeMap, VecDeque};

use super::{
    Attachment, Environment, Migration, MigrationError, MigrationReport, Result, Step, record_failure,
};
use crate::Epoch;
use crate::volume::{SectorContent, SectorValue, VolumeVersion};

/// The comparison fails after this many consecutive passes that finish no sector.
const MAX_STALLED_PASSES: usize = 5;

const SECTORS_PER_PROGRESS_REPORT: usize = 1024;

pub(super) struct Source<'a, A> {
    pub attachment: &'a A,
    /// Above the epoch of every version in the source, unless `discarded_sectors` is empty.
    pub epoch: Epoch,
}

pub(super) struct Comparison<'a, E: Environment> {
    migration: &'a Migration,
    environment: &'a E,
    /// `None` expects every sector of the target to be unwritten.
    source: Option<Source<'a, E::Attachment>>,
    target: &'a E::Attachment,
    step: Step,
    report: MigrationReport,
    /// For a batch of an online migration, the first value that was read of each unfinished sector. Reading
    /// the source again would never finish a sector that the signer keeps writing.
    snapshot: Option<BTreeMap<u64, SectorValue>>,
}

/// What one pass leaves to the next.
struct Remainder<E> {
    sectors: Vec<u64>,
    unreadable_sectors: Vec<u64>,
    source_failure: Option<E>,
    target_failure: Option<E>,
}

impl<'a, E: Environment> Comparison<'a, E> {
    pub fn new(
        migration: &'a Migration,
        environment: &'a E,
        source: Option<Source<'a, E::Attachment>>,
        target: &'a E::Attachment,
    ) -> Self {
        let step = if source.is_some() { Step::Copy } else { Step::CheckTarget };
        Self {
            migration,
            environment,
            source,
            target,
            step,
            report: MigrationReport::default(),
            snapshot: None,
        }
    }

    /// Reads each sector of the source once, and reports no progress.
    pub fn for_batch(
        migration: &'a Migration,
        environment: &'a E,
        source: Option<Source<'a, E::Attachment>>,
        target: &'a E::Attachment,
    ) -> Self {
        Self { snapshot: Some(BTreeMap::new()), ..Self::new(migration, environment, source, target) }
    }

    pub async fn run(self) -> Result<MigrationReport, E> {
        let volume = if self.source.is_some() { &self.migration.source } else { &self.migration.target };
        let sectors = (0..volume.layout.capacity()).collect();
        self.compare_sectors(sectors).await
    }

    pub async fn compare_sectors(mut self, mut sectors: Vec<u64>) -> Result<MigrationReport, E> {
        let (mut stalled_count, mut had_failure) = (0, false);
        while !sectors.is_empty() {
            let remainder = self.run_pass(&sectors).await?;
            stalled_count = if remainder.sectors.len() < sectors.len() { 0 } else { stalled_count + 1 };
            let has_failure = remainder.source_failure.is_some() || remainder.target_failure.is_some();
            // The first pass after an outage writes the sectors, and only the next one can find them equal.
            let needs_verification = had_failure && !has_failure;
            had_failure = has_failure;
            if stalled_count >= MAX_STALLED_PASSES && !needs_verification {
                return Err(self.explain_stall(remainder));
            }
            if has_failure {
                self.environment.sleep(self.migration.retry_delay).await;
            }
            sectors = remainder.sectors;
            if self.step == Step::Copy {
                self.step = Step::Verify;
            }
        }
        Ok(self.report)
    }

    async fn run_pass(&mut self, sectors: &[u64]) -> Result<Remainder<E::Error>, E> {
        let (target, migration) = (self.target, self.migration);
        let source = self.source.as_ref().map(|source| source.attachment);
        let mut snapshot = self.snapshot.as_mut().map(std::mem::take).unwrap_or_default();
        let mut new_reads = sectors.iter().map(|&sector| {
            let known = snapshot.remove(&sector);
            let source = source.filter(|_| known.is_none() && !migration.discarded_sectors.contains(&sector));
            (sector, known, source.map(|source| source.read(sector)), target.read(sector))
        });
        let mut reads: VecDeque<_> = new_reads.by_ref().take(migration.window.max(1)).collect();
        let mut writes = VecDeque::new();
        let mut remainder = Remainder {
            sectors: Vec::new(),
            unreadable_sectors: Vec::new(),
            source_failure: None,
            target_failure: None,
        };
        for index in 0.. {
            if index % SECTORS_PER_PROGRESS_REPORT == 0 && self.snapshot.is_none() {
                self.environment.report_progress(self.step, index as u64, sectors.len() as u64);
            }
            let Some((sector, known, source_read, target_read)) = reads.pop_front() else { break };
            let expected = match source_read {
                Some(read) => self.check_result(read.await, &mut remainder.source_failure)?,
                None => known.or(Some(self.get_value_without_source())),
            };
            let actual = self.check_result(target_read.await, &mut remainder.target_failure)?;
            reads.extend(new_reads.next());
            match (&expected, actual) {
                (Some(expected), Some(actual)) if actual == *expected => {
                    self.count_sector(&expected.content);
                    continue;
                }
                (Some(_), Some(_)) if source.is_none() => return Err(MigrationError::TargetNotEmpty),
                (Some(value), Some(_)) if value.content != SectorContent::Unwritten => {
                    writes.push_back(target.import(sector, value.clone()));
                    self.report.copied_count += 1;
                }
                (Some(_), _) => {}
                (None, _) => remainder.unreadable_sectors.push(sector),
            }
            remainder.sectors.push(sector);
            if let Some(snapshot) = &mut self.snapshot {
                snapshot.extend(expected.map(|value| (sector, value)));
            }
            if writes.len() >= migration.window
                && let Some(write) = writes.pop_front()
            {
                self.check_result(write.await, &mut remainder.target_failure)?;
            }
        }
        for write in writes {
            self.check_result(write.await, &mut remainder.target_failure)?;
        }
        Ok(remainder)
    }

    fn get_value_without_source(&self) -> SectorValue {
        self.source.as_ref().map_or(SectorValue::UNWRITTEN, |source| SectorValue {
            version: VolumeVersion { epoch: source.epoch, counter: 1 },
            content: SectorContent::Discarded,
        })
    }

    /// Returns `None` after an error that a later pass may not get, and keeps one in `failure`.
    fn check_result<T>(
        &self,
        result: std::result::Result<T, E::Error>,
        failure: &mut Option<E::Error>,
    ) -> Result<Option<T>, E> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(cause) if E::is_permanent(&cause) => {
                Err(MigrationError::Interrupted { step: self.step, cause })
            }
            Err(cause) => {
                record_failure::<E>(failure, cause);
                Ok(None)
            }
        }
    }

    fn count_sector(&mut self, content: &SectorContent) {
        match content {
            SectorContent::Written(_) => self.report.written_count += 1,
            SectorContent::Discarded => self.report.discarded_count += 1,
            SectorContent::Unwritten => self.report.unwritten_count += 1,
        }
    }

    fn explain_stall(&self, remainder: Remainder<E::Error>) -> MigrationError<E::Error> {
        match (remainder.source_failure, remainder.target_failure) {
            (Some(cause), _) => {
                MigrationError::UnreadableSectors { sectors: remainder.unreadable_sectors, cause }
            }
            (None, Some(cause)) => MigrationError::Interrupted { step: self.step, cause },
            (None, None) => MigrationError::DifferentSectors { sectors: remainder.sectors },
        }
    }
}

#[cfg(test)]
mod tests;
