//! Imports a backup's sectors as unverified, into a volume that serves no signer yet (`journal/restore.md`).

use std::collections::VecDeque;

use super::{Attachment, Environment, Migration, MigrationError, MigrationReport, Result, Step};
use crate::SectorIndex;
use crate::sector_set::SectorSet;
use crate::volume::{LostSector, ScanItem, ScanValue, SectorContent, SectorValue, VolumeVersion};

/// A write may fail this often with a transient error.
const MAX_WRITE_ATTEMPTS: usize = 5;
const SECTORS_PER_PROGRESS_REPORT: usize = 1024;

/// Authenticated sectors of a backup, or why it cannot be read.
pub type BackupBatch = std::result::Result<Vec<ScanItem>, String>;
/// The newest backup comes first.
pub type BackupItems<'a> = &'a mut dyn Iterator<Item = BackupBatch>;

/// The sectors that a migration has copied as lost.
#[derive(Default)]
pub(super) struct LostSectors {
    pub sectors: SectorSet,
    /// Those whose lost version is known.
    pub written_sectors: SectorSet,
}

impl LostSectors {
    pub fn add_sector(&mut self, sector: u64, version: VolumeVersion) {
        self.sectors.insert(SectorIndex(sector as u32));
        if version != VolumeVersion::UNWRITTEN {
            self.written_sectors.insert(SectorIndex(sector as u32));
        }
    }
}

/// Yields one value for each selected sector.
pub(super) struct BackupValues<'a> {
    items: BackupItems<'a>,
    has_read_items: bool,
    batch: std::vec::IntoIter<ScanItem>,
    /// The selected sectors that have no value yet.
    remaining_sectors: SectorSet,
    /// The sectors that are known to have been written. Without a copy they are lost, not unwritten.
    written_sectors: SectorSet,
}

impl Iterator for BackupValues<'_> {
    type Item = std::result::Result<(u64, SectorValue), String>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.has_read_items {
            let Some(ScanItem { sector, value }) = self.batch.next() else {
                match self.items.next() {
                    Some(Ok(batch)) => self.batch = batch.into_iter(),
                    Some(Err(cause)) => return Some(Err(cause)),
                    None => self.has_read_items = true,
                }
                continue;
            };
            let index = u32::try_from(sector).map(SectorIndex);
            let Some(index) = index.ok().filter(|&index| self.remaining_sectors.contains(index)) else {
                continue;
            };
            let value = match value {
                ScanValue::Stored(value) if value != SectorValue::UNWRITTEN => Some(value),
                ScanValue::Stored(value) => Some(value).filter(|_| !self.written_sectors.contains(index)),
                ScanValue::Erased => None,
                ScanValue::Lost(_) | ScanValue::Missing => {
                    self.written_sectors.insert(index);
                    continue;
                }
            };
            return Some(Ok(self.finish_sector(index, value)));
        }
        let index = self.remaining_sectors.iter_from(SectorIndex(0)).next()?;
        let value = (!self.written_sectors.contains(index)).then_some(SectorValue::UNWRITTEN);
        Some(Ok(self.finish_sector(index, value)))
    }
}

impl<'a> BackupValues<'a> {
    pub fn new(items: BackupItems<'a>, sectors: SectorSet, written_sectors: SectorSet) -> Self {
        let batch = Vec::new().into_iter();
        Self { items, has_read_items: false, batch, remaining_sectors: sectors, written_sectors }
    }

    /// A lost sector gets no version, or a version proof would later take a copy of it for current.
    fn finish_sector(&mut self, index: SectorIndex, value: Option<SectorValue>) -> (u64, SectorValue) {
        self.remaining_sectors.remove(index);
        let sector = index.0.into();
        let lost_value = LostSector { sector, version: None }.to_value();
        (sector, value.map_or(lost_value, SectorValue::into_unverified))
    }
}

impl Migration {
    /// Writes each of `sectors` once. Those of `written_sectors` that the backup lacks keep their value in `target`.
    ///
    /// It reads nothing back. A home's majority seal fails the attachment, and nothing else loses a committed write.
    pub(super) async fn import_backup<E: Environment>(
        &self,
        environment: &E,
        target: &E::Attachment,
        items: BackupItems<'_>,
        sectors: SectorSet,
        written_sectors: SectorSet,
    ) -> Result<MigrationReport, E> {
        let (total_count, mut report) = (sectors.len() as u64, MigrationReport::default());
        let mut values = BackupValues::new(items, sectors, written_sectors.clone());
        let mut writes = VecDeque::new();
        for index in 0.. {
            if index % SECTORS_PER_PROGRESS_REPORT == 0 {
                environment.report_progress(Step::Copy, index as u64, total_count);
            }
            let Some(result) = values.next() else { break };
            let (sector, value) = result.map_err(MigrationError::InvalidBackup)?;
            report.count_sector(&value.content);
            if value.content == SectorContent::Lost && written_sectors.contains(SectorIndex(sector as u32)) {
                continue;
            }
            report.copied_count += 1;
            writes.push_back((sector, value.clone(), target.import(sector, value)));
            // A quarter at a time, so that the caller's thread sleeps once for many writes.
            if writes.len() >= self.window {
                for (sector, value, write) in writes.drain(..self.window.div_ceil(4).min(writes.len())).rev()
                {
                    self.finish_import(environment, target, sector, value, write.await.err()).await?;
                }
            }
        }
        for (sector, value, write) in writes {
            self.finish_import(environment, target, sector, value, write.await.err()).await?;
        }
        Ok(report)
    }

    /// Repeats a write that has failed with a transient `error`.
    async fn finish_import<E: Environment>(
        &self,
        environment: &E,
        target: &E::Attachment,
        sector: u64,
        value: SectorValue,
        mut error: Option<E::Error>,
    ) -> Result<(), E> {
        for attempt_count in 1.. {
            let Some(cause) = error else { break };
            if attempt_count == MAX_WRITE_ATTEMPTS || !E::classify_error(&cause).is_transient() {
                return Err(self.create_error::<E>(&self.target, Step::Copy, cause));
            }
            if attempt_count > 1 {
                environment.sleep(self.retry_delay).await;
            }
            error = target.import(sector, value.clone()).await.err();
        }
        Ok(())
    }
}
