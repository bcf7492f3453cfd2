//! Takes a snapshot of an attached volume, and writes it as the next backup.

use std::sync::Arc;

use ramvault::{
    ManifestSigningKey, SECTOR_BYTES, Scan, ScanItem, ScanValue, SectorState, Snapshot, Version, Volume,
    block_on,
};

use crate::staging::delete_abandoned_directories;
use crate::{
    AsRecord, Backup, BackupError, BackupOptions, BackupWriter, Catalog, Chain, Content, Position, Record,
};

/// Each attempt waits for the volume's operation timeout.
const MAX_SCAN_ATTEMPTS: usize = 3;
/// An increment reads its parent's lost sectors again, up to this many. More wait for a restore, an attach
/// or the next full backup.
const MAX_RETRIED_LOST_SECTORS: u64 = 65_536;

impl AsRecord for ScanItem {
    fn as_record(&self) -> Record<'_> {
        let (version, content, is_unverified) = match &self.value {
            ScanValue::Stored(sector) => {
                let content = match sector.data().and_then(<[u8]>::first_chunk::<SECTOR_BYTES>) {
                    Some(data) => Content::Written(data),
                    None if sector.state() == SectorState::Discarded => Content::Discarded,
                    None => Content::Unwritten,
                };
                (Some(sector.version()), content, sector.is_unverified())
            }
            ScanValue::Lost(version) => (*version, Content::Lost, false),
            ScanValue::Missing => (None, Content::Missing, false),
            ScanValue::Erased => (None, Content::Erased, false),
        };
        let sector = self.sector.try_into().expect("a sector's header has its index in 32 bits");
        Record {
            sector,
            version: version.unwrap_or(Version::UNWRITTEN),
            content,
            is_unverified,
            may_be_outdated: false,
        }
    }
}

/// A sector of a scan, and the version from which a stored value is newer than every earlier backup's.
struct ExportedItem(ScanItem, Version);

impl AsRecord for ExportedItem {
    fn as_record(&self) -> Record<'_> {
        let record = self.0.as_record();
        Record {
            may_be_outdated: matches!(self.0.value, ScanValue::Stored(_)) && record.version < self.1,
            ..record
        }
    }
}

/// Writes one backup of `volume`, and blocks until it is durable. Other calls on the volume continue.
///
/// It is an increment if the directory has an intact chain for the same recipients, unless `is_full` is set.
/// `report_progress` gets the number of sectors read so far.
pub fn export_backup(
    volume: &Volume,
    options: &BackupOptions,
    is_full: bool,
    report_progress: impl Fn(u64),
) -> Result<Backup, BackupError> {
    let key = volume.get_manifest_key();
    let mut catalog = Catalog::open(&options.directory, key.get_verifying_key())?;
    catalog.import_source = volume.get_import_source();
    delete_abandoned_directories(&catalog.directory, volume.epoch())?;
    let chain = load_continuable_chain(&mut catalog, options).ok().filter(|_| !is_full);
    Export::start_next(block_on(volume.snapshot_for_backup())?, key, &mut catalog, chain.as_ref(), options)?
        .write_backup(|sector_count| {
            report_progress(sector_count);
            Ok(())
        })
}

/// Like [`export_backup`], for a snapshot of a volume that serves no signer. It starts a new chain.
pub fn export_snapshot(
    snapshot: Snapshot,
    key: &ManifestSigningKey,
    options: &BackupOptions,
    report_progress: impl Fn(u64),
) -> Result<Backup, BackupError> {
    let catalog = Catalog::open(&options.directory, key.get_verifying_key())?;
    Export::from_snapshot(snapshot, key, &catalog, Position::NewChain, &[], options)?.write_backup(
        |sector_count| {
            report_progress(sector_count);
            Ok(())
        },
    )
}

/// Like [`export_backup`], for a snapshot of a [`ramvault::SalvageVolume`].
///
/// The directory's backups may have newer values than the snapshot, which a full backup would hide. So it writes only an
/// increment if there are any, and fails if it cannot continue their chain. It has the time of the newest complete one,
/// because any later write may have been only in the cache array.
pub fn export_salvage(
    snapshot: Snapshot,
    key: &ManifestSigningKey,
    options: &BackupOptions,
    report_progress: impl Fn(u64),
) -> Result<Backup, BackupError> {
    let mut catalog = Catalog::open(&options.directory, key.get_verifying_key())?;
    let has_backups = !catalog.list_names().is_empty();
    let chain = has_backups.then(|| load_readable_chain(&mut catalog, options)).transpose()?;
    let mut export = Export::start_next(snapshot, key, &mut catalog, chain.as_ref(), options)?;
    export.writer.manifest.is_salvage = true;
    export.writer.manifest.unix_time_ms =
        catalog.find_newest_complete_backup().map_or(0, |backup| backup.manifest.unix_time_ms);
    export.min_current_version =
        chain.map_or(Version::UNWRITTEN, |chain| chain.get_newest().manifest.version);
    export.write_backup(|sector_count| {
        report_progress(sector_count);
        Ok(())
    })
}

/// Returns the chain that the next increment of a serving volume may continue.
pub(crate) fn load_continuable_chain(
    catalog: &mut Catalog,
    options: &BackupOptions,
) -> Result<Chain, BackupError> {
    let chain = load_readable_chain(catalog, options)?;
    // An increment has only later writes, so the chain would lack those lines for good.
    match chain.get_newest().manifest.is_salvage {
        true => Err(BackupError::SalvagedChain),
        false => Ok(chain),
    }
}

/// Returns the chain, unless it is damaged or has other recipients. Every recipient must be able to read a whole chain.
fn load_readable_chain(catalog: &mut Catalog, options: &BackupOptions) -> Result<Chain, BackupError> {
    let chain = catalog.load_chain()?;
    match chain.get_newest().manifest.recipients == options.recipients.list_keys() {
        true => Ok(chain),
        false => Err(BackupError::InvalidKey("the newest backup has other recipients".into())),
    }
}

impl Catalog {
    /// Returns the parent of the next increment of `chain`, and the `extra_sectors` of its scan by a signer of `epoch`.
    pub fn plan_increment(&mut self, chain: &Chain, epoch: u32) -> (Arc<Backup>, Vec<u64>) {
        let parent = self.find_parent(chain);
        let retried_sectors = list_retried_sectors(chain, &parent, epoch);
        (parent, retried_sectors)
    }
}

/// An open snapshot, and the backup that it will become.
pub(crate) struct Export {
    scan: Scan,
    writer: BackupWriter,
    /// Without the cache array, a home's copy below this version can be older than a backup's. Only the reader can
    /// decrypt that one, so it compares them.
    min_current_version: Version,
}

impl Export {
    /// Starts the increment of `chain`, or else a new chain.
    ///
    /// The caller has read `catalog` before `snapshot`, so the snapshot is later than every backup in it.
    pub fn start_next(
        snapshot: Snapshot,
        key: &ManifestSigningKey,
        catalog: &mut Catalog,
        chain: Option<&Chain>,
        options: &BackupOptions,
    ) -> Result<Self, BackupError> {
        let Some(chain) = chain else {
            return Self::from_snapshot(snapshot, key, catalog, Position::NewChain, &[], options);
        };
        let (parent, retried_sectors) = catalog.plan_increment(chain, snapshot.version().epoch);
        Self::from_snapshot(snapshot, key, catalog, Position::IncrementOf(&parent), &retried_sectors, options)
    }

    /// An increment also has `extra_sectors`, whatever their versions.
    pub fn from_snapshot(
        snapshot: Snapshot,
        key: &ManifestSigningKey,
        catalog: &Catalog,
        position: Position<'_>,
        extra_sectors: &[u64],
        options: &BackupOptions,
    ) -> Result<Self, BackupError> {
        if snapshot.volume_id() != key.get_verifying_key().volume_id {
            return Err(BackupError::Migrated);
        }
        let description = (snapshot.capacity(), snapshot.version());
        let mut writer = BackupWriter::new(catalog, position, description, key, &options.recipients);
        writer.thread_count = options.thread_count;
        let scan = match position {
            Position::IncrementOf(parent) => snapshot.scan_changes(parent.manifest.version, extra_sectors),
            Position::NewChain | Position::FullAfter(_) => snapshot.scan(),
        };
        Ok(Self { scan, writer, min_current_version: Version::UNWRITTEN })
    }

    /// `check_progress` gets the number of sectors read so far. Its error ends the backup.
    pub fn write_backup(
        self,
        check_progress: impl Fn(u64) -> Result<(), BackupError>,
    ) -> Result<Backup, BackupError> {
        let (mut scan, mut sector_count) = (self.scan, 0);
        let mut read_batch = || {
            let batch = read_batch_with_retries(&mut scan)?;
            sector_count += batch.as_ref().map_or(0, Vec::len) as u64;
            check_progress(sector_count).map(|()| batch)
        };
        let batches = std::iter::from_fn(|| read_batch().transpose()).fuse();
        self.writer.write_backup(batches.flat_map(|batch| {
            let (items, error) =
                batch.map_or_else(|error| (Vec::new(), Some(Err(error))), |items| (items, None));
            items.into_iter().map(|item| Ok(ExportedItem(item, self.min_current_version))).chain(error)
        }))
    }
}

fn read_batch_with_retries(scan: &mut Scan) -> Result<Option<Vec<ScanItem>>, ramvault::Error> {
    for _ in 1..MAX_SCAN_ATTEMPTS {
        match block_on(scan.next_batch()) {
            Err(ramvault::Error::Unavailable { .. }) => {}
            result => return result,
        }
    }
    block_on(scan.next_batch())
}

/// Returns the sectors that `chain` or `parent` has without a value, and that may get one without a new version.
///
/// The full backup's are among them because it may have finished after the increment that follows it.
fn list_retried_sectors(chain: &Chain, parent: &Backup, epoch: u32) -> Vec<u64> {
    let mut sectors = &chain.get_full().manifest.unread_sectors | &parent.manifest.unread_sectors;
    let lost_sectors = &chain.get_newest().manifest.lost_sectors | &parent.manifest.lost_sectors;
    if lost_sectors.len() <= MAX_RETRIED_LOST_SECTORS {
        sectors |= lost_sectors;
    }
    // The volume reports only this attachment's restores as changes.
    if parent.manifest.version.epoch != epoch {
        chain.list_backups().iter().for_each(|backup| sectors |= &backup.manifest.lost_sectors);
        sectors |= &parent.manifest.lost_sectors;
    }
    sectors.into_iter().map(u64::from).collect()
}
