//! Makes the target equal to the source, in passes.
//!
//! A sector is done only when a read of both volumes finds it equal. So the pass after a write verifies
//! it, a failed operation is retried by the next pass, and an interrupted copy needs no checkpoint.

use std::collections::{BTreeMap, VecDeque};

use super::backup::LostSectors;
use super::unreadable::UnreadableSectors;
use super::{Attachment, Environment, Failure, Migration, MigrationError, MigrationReport, Result, Step};
use crate::volume::{SectorContent, SectorValue, VolumeVersion};

/// The comparison fails after this many consecutive passes that finish no sector.
pub(super) const MAX_STALLED_PASSES: usize = 5;

const SECTORS_PER_PROGRESS_REPORT: usize = 1024;

pub(super) struct Comparison<'a, E: Environment> {
    migration: &'a Migration,
    environment: &'a E,
    source: &'a E::Attachment,
    target: &'a E::Attachment,
    /// Whether the target has a verified copy of the retired source, which stands in for a sector that fails there.
    pub was_verified: bool,
    /// Set if a backup will replace the lost sectors.
    pub lost_sectors: Option<&'a mut LostSectors>,
    /// Whether that backup also replaces the target's unverified copies of them, which may be from another one.
    pub replaces_unverified: bool,
    step: Step,
    report: MigrationReport,
    /// For a batch of an online migration, the first value that was read of each unfinished sector. Reading
    /// the source again would never finish a sector that the signer keeps writing.
    snapshot: Option<BTreeMap<u64, SectorValue>>,
}

/// What one pass leaves to the next.
struct Remainder<E> {
    sectors: Vec<u64>,
    unreadable: UnreadableSectors<E>,
    target_failure: Option<E>,
}

impl<'a, E: Environment> Comparison<'a, E> {
    pub fn new(
        migration: &'a Migration,
        environment: &'a E,
        source: &'a E::Attachment,
        target: &'a E::Attachment,
    ) -> Self {
        Self {
            migration,
            environment,
            source,
            target,
            was_verified: false,
            lost_sectors: None,
            replaces_unverified: false,
            step: Step::Copy,
            report: MigrationReport::default(),
            snapshot: None,
        }
    }

    /// Reads each sector of the source once, and reports no progress.
    pub fn for_batch(
        migration: &'a Migration,
        environment: &'a E,
        source: &'a E::Attachment,
        target: &'a E::Attachment,
    ) -> Self {
        Self { snapshot: Some(BTreeMap::new()), ..Self::new(migration, environment, source, target) }
    }

    pub async fn compare_sectors(mut self, mut sectors: Vec<u64>) -> Result<MigrationReport, E> {
        let (mut stalled_count, mut had_failure) = (0, false);
        while !sectors.is_empty() {
            let remainder = self.run_pass(&sectors).await?;
            stalled_count = if remainder.sectors.len() < sectors.len() { 0 } else { stalled_count + 1 };
            let has_failure = !remainder.unreadable.sectors.is_empty() || remainder.target_failure.is_some();
            // The first pass after an outage writes the sectors, and only the next one can find them equal.
            let needs_verification = had_failure && !has_failure;
            had_failure = has_failure;
            if stalled_count >= MAX_STALLED_PASSES && !needs_verification {
                remainder.unreadable.into_result::<E>(self.step)?;
                return Err(match remainder.target_failure {
                    Some(cause) => self.migration.create_error::<E>(&self.migration.target, self.step, cause),
                    None => MigrationError::DifferentSectors { sectors: remainder.sectors },
                });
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
        let (source, target, migration) = (self.source, self.target, self.migration);
        let mut snapshot = self.snapshot.as_mut().map(std::mem::take).unwrap_or_default();
        let mut new_reads = sectors.iter().map(|&sector| {
            let known = snapshot.remove(&sector);
            let source_read = known.is_none().then(|| source.read(sector));
            (sector, known, source_read, target.read(sector))
        });
        let mut reads: VecDeque<_> = new_reads.by_ref().take(migration.window.max(1)).collect();
        let mut writes = VecDeque::new();
        let mut remainder = Remainder {
            sectors: Vec::new(),
            unreadable: UnreadableSectors::new(self.snapshot.is_some()),
            target_failure: None,
        };
        remainder.unreadable.has_backup = self.lost_sectors.is_some();
        for index in 0.. {
            if index % SECTORS_PER_PROGRESS_REPORT == 0 && self.snapshot.is_none() {
                self.environment.report_progress(self.step, index as u64, sectors.len() as u64);
            }
            let Some((sector, known, source_read, target_read)) = reads.pop_front() else { break };
            let source_result = match source_read {
                Some(read) => read.await,
                None => Ok(known.expect("a sector without a read is in the snapshot")),
            };
            let target_result =
                target_read.await.or_else(|cause| E::classify_error(&cause).get_lost_value().ok_or(cause));
            let is_corrupt = target_result
                .as_ref()
                .is_err_and(|cause| matches!(E::classify_error(cause), Failure::Corrupt(_)));
            let actual = self.check_target_result(target_result, &mut remainder.target_failure)?;
            // A sector that the source fails to read may have its only copy in a target that answers later.
            let was_read = source_result.is_ok();
            let expected = match (source_result, &actual) {
                (Err(cause), Some(copy)) if self.is_current_copy(copy, &E::classify_error(&cause)) => {
                    Some(copy.clone())
                }
                (result, _) => remainder.unreadable.check_read::<E>(migration, self.step, sector, result)?,
            };
            reads.extend(new_reads.next());
            match &expected {
                Some(value) if actual.as_ref() == Some(value) => {
                    self.report.count_sector(&value.content);
                    if value.content == SectorContent::Lost {
                        self.lost_sectors.iter_mut().for_each(|lost| lost.add_sector(sector, value.version));
                    }
                    continue;
                }
                Some(value) if actual.is_some() || is_corrupt => {
                    writes.push_back(target.import(sector, value.clone()));
                    self.report.copied_count += 1;
                }
                _ => {}
            }
            remainder.sectors.push(sector);
            if let Some(snapshot) = &mut self.snapshot {
                snapshot.extend(expected.filter(|_| was_read).map(|value| (sector, value)));
            }
            if writes.len() >= migration.window
                && let Some(write) = writes.pop_front()
            {
                self.check_target_result(write.await, &mut remainder.target_failure)?;
            }
        }
        for write in writes {
            self.check_target_result(write.await, &mut remainder.target_failure)?;
        }
        Ok(remainder)
    }

    /// Returns `None` after an error that a later pass may not get, and keeps it in `failure`.
    fn check_target_result<T>(
        &self,
        result: std::result::Result<T, E::Error>,
        failure: &mut Option<E::Error>,
    ) -> Result<Option<T>, E> {
        let Err(cause) = result else { return Ok(result.ok()) };
        if matches!(E::classify_error(&cause), Failure::Rejected | Failure::LostArray(_)) {
            return Err(self.migration.create_error::<E>(&self.migration.target, self.step, cause));
        }
        *failure = Some(cause);
        Ok(None)
    }

    /// Returns whether the target's `copy` is provably the value that the source fails to read. It may be the only one.
    fn is_current_copy(&self, copy: &SectorValue, failure: &Failure) -> bool {
        let has_lost_version = copy.version != VolumeVersion::UNWRITTEN
            && failure.get_lost_value().is_some_and(|lost| lost.version == copy.version);
        let is_from_backup = self.replaces_unverified && matches!(copy.content, SectorContent::Unverified(_));
        copy.content != SectorContent::Lost
            && !is_from_backup
            && failure.get_finality() > 0
            && (self.was_verified || has_lost_version)
    }
}

#[cfg(test)]
mod tests;
