//! Passes a backup's sectors to the library's restore primitives.

use std::collections::VecDeque;

use ramvault::{
    CopyOutcome, Error, MAX_OFFERED_COPIES, OfferMode, Operation, ScanItem, ScanValue, Sector, Version,
    Volume, VolumeId,
};

use crate::{BackupError, BackupReader, Content, Record, SectorCounts, SectorStream};

const MAX_OFFER_ATTEMPTS: usize = 3;
const MAX_OPEN_COPIES: usize = 16_384;
/// Small enough that the window stays full while the slowest home of one offer answers.
const OFFER_LENGTH: usize = MAX_OFFERED_COPIES / 4;

/// What the version proof made of a backup's written sectors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct InPlaceReport {
    /// Their bodies were lost, and the backup had their last writes.
    pub restored_count: u64,
    /// They needed no restore.
    pub intact_count: u64,
    /// Their bodies are lost, and the backup lacks their last writes. They keep refusing.
    pub unproven_count: u64,
    /// Their arrays did not answer, or are lost.
    pub unavailable_count: u64,
}

struct Offer {
    copies: Vec<(u64, Sector)>,
    operation: Operation<Vec<CopyOutcome>>,
}

impl Offer {
    fn submit(volume: &Volume, copies: Vec<(u64, Sector)>) -> Self {
        Self { operation: volume.offer_copies(copies.clone(), OfferMode::Restore), copies }
    }

    /// An offer that waits for a home fails with it. The next attempt passes over that home, and restores the others.
    fn finish(mut self, volume: &Volume, report: &mut InPlaceReport) -> Result<(), BackupError> {
        for remaining_attempts in (0..MAX_OFFER_ATTEMPTS).rev() {
            let outcomes = match self.operation.wait() {
                Err(error)
                    if remaining_attempts > 0
                        && (error.is_retryable() || matches!(error, Error::Lost { .. })) =>
                {
                    vec![CopyOutcome::Unavailable; self.copies.len()]
                }
                result => result?,
            };
            let mut remaining_copies = Vec::new();
            for (copy, outcome) in self.copies.into_iter().zip(outcomes) {
                match outcome {
                    CopyOutcome::Restored => report.restored_count += 1,
                    CopyOutcome::Current | CopyOutcome::Outdated => report.intact_count += 1,
                    CopyOutcome::Unproven => report.unproven_count += 1,
                    CopyOutcome::Unavailable if remaining_attempts == 0 => report.unavailable_count += 1,
                    CopyOutcome::Unavailable => remaining_copies.push(copy),
                }
            }
            if remaining_copies.is_empty() {
                break;
            }
            self = Self::submit(volume, remaining_copies);
        }
        Ok(())
    }
}

impl BackupReader {
    /// Decrypts and parses the whole chain, and counts the sectors that a restore would get.
    /// `report_progress` gets the number of parts read.
    pub fn count_sectors(&self, report_progress: impl Fn(u64)) -> Result<SectorCounts, BackupError> {
        let (mut counts, mut stream) = (SectorCounts::default(), self.read_sectors()?);
        while stream.read_part(|record| counts.add_record(&record))? {
            report_progress(stream.get_part_count());
        }
        Ok(counts)
    }

    /// Fails unless the backups are of volume `volume_id`, or of the source of its migration, whose versions it has kept.
    /// The `import_source` of a restored volume is no volume's id.
    pub fn check_lineage(
        &self,
        volume_id: VolumeId,
        import_source: Option<VolumeId>,
    ) -> Result<(), BackupError> {
        match import_source.is_some_and(|source| self.check_volume(source).is_ok()) {
            true => Ok(()),
            false => self.check_volume(volume_id),
        }
    }

    /// Gives each lost sector of `volume` its body from the backup, if that is provably its last write. It changes no
    /// other sector, so it can be repeated, also beside other calls. `report_progress` gets the number of parts read.
    pub fn restore_in_place(
        &self,
        volume: &Volume,
        report_progress: impl Fn(u64),
    ) -> Result<InPlaceReport, BackupError> {
        // Another volume has other writes under the same versions.
        let own_id = volume.get_manifest_key().get_verifying_key().volume_id;
        self.check_lineage(own_id, volume.get_import_source())?;
        let (mut report, mut stream, mut offers) =
            (InPlaceReport::default(), self.read_sectors()?, VecDeque::new());
        let mut copies = Vec::new();
        while stream.read_part(|record| {
            copies.extend(record.get_data().map(|_| (u64::from(record.sector), create_sector(&record))));
        })? {
            while !copies.is_empty() {
                if offers.len() == MAX_OPEN_COPIES / OFFER_LENGTH {
                    Offer::finish(offers.pop_front().expect("the window is full"), volume, &mut report)?;
                }
                let offer = copies.split_off(copies.len().saturating_sub(OFFER_LENGTH));
                offers.push_back(Offer::submit(volume, offer));
            }
            report_progress(stream.get_part_count());
        }
        offers.into_iter().try_for_each(|offer| offer.finish(volume, &mut report)).map(|()| report)
    }
}

impl SectorStream<'_> {
    /// Returns the sectors in the form that `ramvault::restore_volume` and `ramvault::migrate_with_backup` take.
    pub fn iter_items(&mut self) -> impl Iterator<Item = Result<Vec<ScanItem>, String>> {
        std::iter::from_fn(|| {
            let mut items = Vec::new();
            let result = self.read_part(|record| items.push(create_item(&record)));
            result.map(|has_read| has_read.then_some(items)).map_err(|error| error.to_string()).transpose()
        })
    }
}

fn create_sector(record: &Record<'_>) -> Sector {
    Sector::from_backup(record.version, record.get_data()).expect("a record's body has the size of a sector")
}

fn create_item(record: &Record<'_>) -> ScanItem {
    let value = match record.content {
        Content::Written(_) | Content::Discarded | Content::Unwritten => {
            ScanValue::Stored(create_sector(record))
        }
        Content::Lost => {
            ScanValue::Lost(Some(record.version).filter(|&version| version != Version::UNWRITTEN))
        }
        Content::Missing => ScanValue::Missing,
        Content::Erased => ScanValue::Erased,
    };
    ScanItem { sector: record.sector.into(), value }
}
