//! Reads the state of every sector from a chain, newest backup first, on several threads.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use crossbeam_channel::Receiver;
use ramvault::{ManifestVerifyingKey, Version, VolumeId};
use roaring::RoaringBitmap;

use crate::{Backup, BackupError, Catalog, Chain, Content, Defect, Identities, Part, Record};

/// Each holds a part as ciphertext and as plaintext, 34 MB.
const MAX_THREAD_COUNT: usize = 12;

/// The newest chain of a volume, with verified manifests, and the identities that decrypt it.
pub struct BackupReader {
    volume_id: VolumeId,
    chain: Chain,
    /// Newest first. They may have the bodies of sectors that the chain has as lost.
    older_backups: Vec<Arc<Backup>>,
    older_refusals: Vec<BackupError>,
    identities: Arc<Identities>,
}

impl BackupReader {
    /// Opens the backups in `path` of the volume of `key`, up to number `last_sequence` if that is given.
    pub fn open(
        path: &Path,
        key: ManifestVerifyingKey,
        identities: Identities,
        last_sequence: Option<u64>,
    ) -> Result<Self, BackupError> {
        let mut catalog = Catalog::find(path, key)?;
        last_sequence.inspect(|&sequence| catalog.truncate(sequence));
        let chain = catalog.load_chain()?;
        chain.list_backups().iter().try_for_each(|backup| backup.check_identities(&identities))?;
        let (older_backups, older_refusals) = catalog.load_older_backups(&chain)?;
        Ok(Self {
            volume_id: key.volume_id,
            chain,
            older_backups,
            older_refusals,
            identities: Arc::new(identities),
        })
    }

    /// Returns the backups whose state it reads.
    pub fn get_chain(&self) -> &Chain {
        &self.chain
    }

    /// Fails unless the backups are of the volume `expected`.
    pub fn check_volume(&self, expected: VolumeId) -> Result<(), BackupError> {
        if self.volume_id == expected {
            return Ok(());
        }
        let defect = Defect::Foreign { expected: expected.to_string(), actual: self.volume_id.to_string() };
        Err(BackupError::Refused { path: self.chain.get_full().path.clone(), sequence: None, defect })
    }

    /// Returns what is wrong with backups before the chain. They matter only for sectors that the chain has as lost.
    pub fn list_older_refusals(&self) -> &[BackupError] {
        &self.older_refusals
    }

    /// Returns the number of parts in the chain.
    pub fn get_part_count(&self) -> u64 {
        self.chain.list_backups().iter().map(|backup| backup.manifest.parts.len() as u64).sum()
    }

    /// Checks the hash of every part of the chain, and reports the number checked so far. Each later read checks it again.
    pub fn verify_parts(&self, mut report_progress: impl FnMut(u64)) -> Result<(), BackupError> {
        let results = read_parts(self.chain.list_backups().iter(), Backup::read_ciphertext)?;
        (1..).zip(results).try_for_each(|(part_count, result)| result.map(|()| report_progress(part_count)))
    }

    /// Starts to decrypt the chain.
    pub fn read_sectors(&self) -> Result<SectorStream<'_>, BackupError> {
        Ok(SectorStream {
            reader: self,
            parts: self.decrypt_parts(self.chain.list_backups().iter().rev())?,
            is_in_chain: true,
            seen_sectors: RoaringBitmap::new(),
            lost_sectors: BTreeMap::new(),
            part_count: 0,
            skipped_parts: Vec::new(),
        })
    }

    fn decrypt_parts<'a>(
        &self,
        backups: impl Iterator<Item = &'a Arc<Backup>>,
    ) -> Result<PartResults<Part>, BackupError> {
        let identities = Arc::clone(&self.identities);
        read_parts(backups, move |backup, index, ciphertext| {
            backup.check_identities(&identities)?;
            backup.read_part(index, &identities, ciphertext)
        })
    }
}

/// The state of each sector at the chain's version, once. A sector that it omits was never written.
///
/// A missing or erased sector hides its copies in earlier backups. A lost one does not: the stream gives its newest
/// earlier body, with that body's version, and gives it as lost, at the end, only if there is none.
pub struct SectorStream<'a> {
    reader: &'a BackupReader,
    parts: PartResults<Part>,
    is_in_chain: bool,
    seen_sectors: RoaringBitmap,
    lost_sectors: BTreeMap<u32, LostSector>,
    part_count: u64,
    skipped_parts: Vec<BackupError>,
}

struct LostSector {
    version: Version,
    is_unverified: bool,
}

impl SectorStream<'_> {
    /// Calls `visit` for each sector that the next part decides. Returns false once every sector has been given.
    pub fn read_part(&mut self, mut visit: impl FnMut(Record<'_>)) -> Result<bool, BackupError> {
        if !self.is_in_chain && self.lost_sectors.is_empty() {
            return Ok(false);
        }
        match self.parts.next() {
            Some(Ok(part)) => {
                self.part_count += u64::from(self.is_in_chain);
                part.iter_records().filter_map(|record| self.decide_sector(record)).for_each(visit);
            }
            Some(Err(error)) if self.is_in_chain => return Err(error),
            Some(Err(error)) => self.skipped_parts.push(error),
            None if self.is_in_chain => {
                self.is_in_chain = false;
                if !self.lost_sectors.is_empty() {
                    self.parts = self.reader.decrypt_parts(self.reader.older_backups.iter())?;
                }
            }
            None => {
                for (sector, LostSector { version, is_unverified }) in std::mem::take(&mut self.lost_sectors)
                {
                    visit(Record { sector, version, content: Content::Lost, is_unverified });
                }
            }
        }
        Ok(true)
    }

    /// Returns the sector's state, if `record`, which is older than all before it, decides that.
    fn decide_sector<'a>(&mut self, record: Record<'a>) -> Option<Record<'a>> {
        if self.is_in_chain && self.seen_sectors.insert(record.sector) {
            if record.content != Content::Lost {
                return Some(record);
            }
            let Record { sector, version, is_unverified, .. } = record;
            self.lost_sectors.insert(sector, LostSector { version, is_unverified });
            return None;
        }
        if record.content == Content::Lost {
            return None;
        }
        let LostSector { version, is_unverified } = self.lost_sectors.remove(&record.sector)?;
        Some(match record.content {
            Content::Written(_) => record,
            // Any earlier body was deleted before the lost write, and must not come back.
            _ => Record { sector: record.sector, version, content: Content::Lost, is_unverified },
        })
    }

    /// Returns the number of the chain's parts that it has read.
    pub fn get_part_count(&self) -> u64 {
        self.part_count
    }

    /// Returns the refusal of each part before the chain that it searched for a lost sector.
    pub fn take_skipped_parts(&mut self) -> Vec<BackupError> {
        std::mem::take(&mut self.skipped_parts)
    }
}

/// The results of reading parts, in order. Dropping it ends the threads.
struct PartResults<T> {
    /// Part `index` comes from `receivers[index % receivers.len()]`.
    receivers: Vec<Receiver<Result<T, BackupError>>>,
    indexes: std::ops::Range<usize>,
}

impl<T> Iterator for PartResults<T> {
    type Item = Result<T, BackupError>;

    fn next(&mut self) -> Option<Self::Item> {
        let receiver = &self.receivers[self.indexes.next()? % self.receivers.len()];
        Some(
            receiver
                .recv()
                .unwrap_or_else(|_| Err(BackupError::System("a reading thread has failed".into()))),
        )
    }
}

/// Calls `read` with each part's backup and index, and a buffer.
fn read_parts<'a, T: Send + 'static>(
    backups: impl Iterator<Item = &'a Arc<Backup>>,
    read: impl Fn(&Backup, usize, &mut Vec<u8>) -> Result<T, BackupError> + Clone + Send + 'static,
) -> Result<PartResults<T>, BackupError> {
    let list_parts =
        |backup: &'a Arc<Backup>| (0..backup.manifest.parts.len()).map(|index| (Arc::clone(backup), index));
    let parts: Arc<[_]> = backups.flat_map(list_parts).collect();
    let thread_count =
        thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREAD_COUNT).min(parts.len());
    let start_thread = |thread_index| {
        let ((sender, receiver), parts, read) =
            (crossbeam_channel::bounded(0), Arc::clone(&parts), read.clone());
        let run_thread = move || {
            let mut buffer = Vec::new();
            let mut own_parts = parts.iter().skip(thread_index).step_by(thread_count);
            own_parts.all(|(backup, index)| sender.send(read(backup, *index, &mut buffer)).is_ok());
        };
        thread::Builder::new().name("ramvault-read".into()).spawn(run_thread).map(|_| receiver)
    };
    let receivers = (0..thread_count).map(start_thread).collect::<Result<_, _>>();
    Ok(PartResults {
        receivers: receivers.map_err(BackupError::from_thread_failure)?,
        indexes: 0..parts.len(),
    })
}
