//! Reads the state of every sector from a chain, newest backup first, on several threads.

use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use crossbeam_channel::Receiver;
use ramvault::{ManifestVerifyingKey, VolumeId};

use crate::{Backup, BackupError, Catalog, Chain, Defect, Identities, Part, SectorStream};

/// Each holds a part as ciphertext and as plaintext, 34 MB.
const MAX_THREAD_COUNT: usize = 12;

/// The newest chain of a volume, with verified manifests, and the identities that decrypt it.
pub struct BackupReader {
    volume_id: VolumeId,
    chain: Chain,
    /// The backups before the chain may have the sectors that it has as lost or missing.
    pub(crate) catalog: Catalog,
    pub(crate) are_older_copies_allowed: bool,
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
        let older_refusals = catalog.check_older_backups(&chain)?;
        if last_sequence.is_none() {
            catalog.check_version_files(&chain)?;
        }
        Ok(Self {
            volume_id: key.volume_id,
            chain,
            catalog,
            are_older_copies_allowed: false,
            older_refusals,
            identities: Arc::new(identities),
        })
    }

    /// Skips what is damaged or missing before the chain, instead of failing with [`BackupError::BrokenFallback`]. A lost
    /// or missing sector can then get a state that a skipped backup had replaced, such as a deleted key.
    pub fn allow_older_copies(&mut self) {
        self.are_older_copies_allowed = true;
    }

    /// Returns the backups whose state it reads.
    pub fn get_chain(&self) -> &Chain {
        &self.chain
    }

    /// Returns the newest backup without missing sectors, also before the chain. No sector's state is older than that.
    pub fn find_newest_complete_backup(&self) -> Option<Arc<Backup>> {
        self.catalog.clone().find_newest_complete_backup()
    }

    /// Fails unless the backups are of the volume `expected`.
    pub fn check_volume(&self, expected: VolumeId) -> Result<(), BackupError> {
        if self.volume_id == expected {
            return Ok(());
        }
        let defect = Defect::Foreign { expected: expected.to_string(), actual: self.volume_id.to_string() };
        Err(BackupError::Refused { path: self.chain.get_full().path.clone(), sequence: None, defect })
    }

    /// Returns what is wrong with backups before the chain. They matter only for sectors that the chain has as lost
    /// or missing.
    pub fn list_older_refusals(&self) -> &[BackupError] {
        &self.older_refusals
    }

    /// Returns the number of parts in the chain.
    pub fn get_part_count(&self) -> u64 {
        self.chain.list_backups().iter().map(|backup| backup.manifest.parts.len() as u64).sum()
    }

    /// Checks the hash of every part that a read needs, and reports the number of the chain's parts checked so far. Each
    /// later read checks it again.
    pub fn verify_parts(&self, mut report_progress: impl FnMut(u64)) -> Result<(), BackupError> {
        if !self.chain.get_full().manifest.list_unknown_sectors().is_empty()
            || !self.chain.list_omitted_fulls(&Default::default()).is_empty()
        {
            // Only the plaintext shows which earlier backups are needed.
            let mut stream = self.read_sectors()?;
            while stream.read_part(|_| ())? {
                report_progress(stream.get_part_count());
            }
            return Ok(());
        }
        let results = read_parts(self.chain.list_backups().iter(), Backup::read_ciphertext)?;
        (1..).zip(results).try_for_each(|(part_count, result)| result.map(|()| report_progress(part_count)))
    }

    /// Starts to decrypt the chain.
    pub fn read_sectors(&self) -> Result<SectorStream<'_>, BackupError> {
        SectorStream::start(self)
    }

    pub(crate) fn decrypt_parts<'a>(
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

/// The results of reading parts, in order. Dropping it ends the threads.
pub(crate) struct PartResults<T> {
    /// Part `index` comes from `receivers[index % receivers.len()]`.
    receivers: Vec<Receiver<Result<T, BackupError>>>,
    indexes: std::ops::Range<usize>,
    /// Each part's backup, and its index there.
    parts: Arc<[(Arc<Backup>, usize)]>,
}

impl<T> PartResults<T> {
    pub fn get_remaining_count(&self) -> usize {
        self.indexes.len()
    }

    /// Returns the backup of the last result.
    pub fn get_last_backup(&self) -> &Arc<Backup> {
        &self.parts[self.indexes.start - 1].0
    }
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
        parts,
    })
}
