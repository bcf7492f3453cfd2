//! Writes one backup from a stream of records, on several threads.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use crossbeam_channel::Receiver;
use ramvault::{ManifestSigningKey, Version};

use crate::catalog::MANIFEST_NAME;
use crate::manifest::get_unix_time_ms;
use crate::part::{PART_BYTES, get_part_name, write_part};
use crate::staging::{create_directory, create_staging_directory, publish_directory};
use crate::version_file::write_version_file;
use crate::{
    AsRecord, Backup, BackupError, Catalog, Content, Coverage, Fallback, Manifest, PartSummary, Recipients,
};

/// Where a new backup joins the catalog.
#[derive(Clone, Copy)]
pub enum Position<'a> {
    /// A full backup that starts a chain, after every backup in the catalog.
    NewChain,
    /// The increment that continues this backup.
    IncrementOf(&'a Backup),
    /// A full backup whose snapshot is between this increment and the next one.
    FullAfter(&'a Backup),
}

/// A backup that has its snapshot, but no files yet.
pub struct BackupWriter {
    catalog: Catalog,
    pub(crate) manifest: Manifest,
    key: ManifestSigningKey,
    recipients: Recipients,
    /// Threads that encrypt and write parts. Each holds one part's sectors.
    pub thread_count: usize,
    /// A part ends with the record that reaches this size. It is at most, and by default, 16 MiB.
    pub part_bytes: usize,
}

impl BackupWriter {
    /// Describes the backup of a snapshot of `version` that has just been taken.
    pub fn new(
        catalog: &Catalog,
        position: Position<'_>,
        (capacity, version): (u64, Version),
        key: &ManifestSigningKey,
        recipients: &Recipients,
    ) -> Self {
        let (sequence, since, parent) = match position {
            Position::NewChain => (catalog.get_next_sequence(), None, None),
            Position::IncrementOf(parent) => {
                (parent.manifest.sequence + 1, Some(parent.manifest.version), Some(parent.get_link()))
            }
            Position::FullAfter(parent) => (parent.manifest.sequence, None, Some(parent.get_link())),
        };
        let mut catalog = catalog.clone();
        let coverage = match position {
            Position::NewChain => Default::default(),
            Position::IncrementOf(_) => create_increment_coverage(&mut catalog),
            Position::FullAfter(parent) => {
                catalog.add_name(parent.manifest.get_name());
                Default::default()
            }
        };
        let manifest = Manifest {
            capacity,
            sequence,
            since,
            version,
            parent,
            unix_time_ms: get_unix_time_ms(),
            recipients: recipients.list_keys(),
            counts: Default::default(),
            lost_sectors: Default::default(),
            newest_lost_version: Version::UNWRITTEN,
            unread_sectors: Default::default(),
            parts: Vec::new(),
            replaced_recipients: catalog.list_replaced_recipients(recipients),
            is_salvage: false,
            coverage: Some(coverage),
        };
        let (key, recipients) = (key.clone(), recipients.clone());
        Self { catalog, manifest, key, recipients, thread_count: 1, part_bytes: PART_BYTES }
    }

    /// Writes `records`, then the manifest, and publishes the backup. An error leaves nothing.
    ///
    /// A sector has one record, except that its last committed state may follow a lost or missing one.
    pub fn write_backup<R: AsRecord + Send>(
        mut self,
        records: impl Iterator<Item = Result<R, BackupError>>,
    ) -> Result<Backup, BackupError> {
        // A directory that has vanished since the listing may be on a disk that was unmounted.
        if !self.catalog.is_directory_present {
            create_directory(&self.catalog.directory)
                .map_err(BackupError::from_io(&self.catalog.directory))?;
        }
        let staging = create_staging_directory(&self.catalog.directory, self.manifest.version.epoch)?;
        self.manifest.parts = self.write_parts(staging.path(), records)?;
        self.finish_coverage();
        write_version_file(staging.path(), self.manifest.version)?;
        let (bytes, manifest_path) = (self.manifest.encode(&self.key), staging.path().join(MANIFEST_NAME));
        File::create_new(&manifest_path)
            .and_then(|mut file| file.write_all(&bytes).and_then(|()| file.sync_all()))
            .map_err(BackupError::from_io(&manifest_path))?;
        let path = self.catalog.directory.join(self.manifest.get_name().to_string());
        publish_directory(staging, &path)?;
        Ok(Backup { path, manifest: self.manifest, manifest_digest: ramvault_codec::compute_digest(&bytes) })
    }

    fn finish_coverage(&mut self) {
        let name = self.manifest.get_name();
        let coverage = self.manifest.coverage.get_or_insert_default();
        coverage.absent_sectors.optimize();
        let previous_name = self.catalog.iter_names_before(name).next_back();
        if let Some(previous_name) =
            previous_name.filter(|_| name.is_full && !coverage.absent_sectors.is_empty())
        {
            coverage.fallbacks = self.catalog.create_fallbacks(previous_name, &coverage.absent_sectors);
        }
    }

    fn write_parts<R: AsRecord + Send>(
        &mut self,
        directory: &Path,
        mut records: impl Iterator<Item = Result<R, BackupError>>,
    ) -> Result<Vec<PartSummary>, BackupError> {
        let Self { manifest, recipients, thread_count, part_bytes, .. } = self;
        let (recipients, has_failed) = (&*recipients, &AtomicBool::new(false));
        thread::scope(|scope| {
            // Without a queue, the scan advances only as fast as the disk.
            let (sender, receiver) = crossbeam_channel::bounded(0);
            let (mut workers, mut part_count) = (Vec::new(), 0);
            while !has_failed.load(Relaxed) {
                let part = collect_part(&mut records, (*part_bytes).min(PART_BYTES), manifest)?;
                if part.is_empty() {
                    break;
                }
                if workers.len() < (*thread_count).max(1) {
                    let receiver = receiver.clone();
                    let run_worker =
                        move || write_received_parts(&receiver, directory, recipients, has_failed);
                    let worker =
                        thread::Builder::new().name("ramvault-export".into()).spawn_scoped(scope, run_worker);
                    workers.push(worker.map_err(BackupError::from_thread_failure)?);
                }
                sender.send((part_count, part)).expect("this thread has a receiver");
                part_count += 1;
            }
            drop(sender);
            let mut parts = Vec::new();
            for worker in workers {
                parts.extend(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            }
            parts.sort_unstable_by_key(|&(index, _)| index);
            Ok(parts.into_iter().map(|(_, summary)| summary).collect())
        })
    }
}

/// An increment may assert of any sector that it has no state. These are the ones that later full backups ask about.
fn create_increment_coverage(catalog: &mut Catalog) -> Coverage {
    let name = catalog.list_names().into_iter().rfind(|name| name.is_full);
    let full = name.and_then(|name| catalog.load_backup(name).ok());
    let digest = full.as_ref().map(|full| full.manifest_digest);
    let absent_sectors = full.map(|full| full.manifest.list_unknown_sectors()).unwrap_or_default();
    Coverage {
        absent_sectors,
        fallbacks: Vec::from_iter(name.map(|name| Fallback { name, digest, sectors: Default::default() })),
    }
}

/// Takes the records of one part, and accounts for them in `manifest`.
fn collect_part<R: AsRecord>(
    records: &mut impl Iterator<Item = Result<R, BackupError>>,
    part_bytes: usize,
    manifest: &mut Manifest,
) -> Result<Vec<R>, BackupError> {
    let (mut part, mut collected_bytes) = (Vec::new(), 0);
    while collected_bytes < part_bytes.max(1)
        && let Some(item) = records.next().transpose()?
    {
        let record = item.as_record();
        // After a lost or missing record of the sector, an omission would not show that it is unwritten.
        let is_implied = record.content == Content::Unwritten
            && !record.is_unverified
            && !manifest.coverage.get_or_insert_default().absent_sectors.contains(record.sector);
        if is_implied && manifest.since.is_none() {
            continue;
        }
        if record.content == Content::Lost {
            manifest.lost_sectors.insert(record.sector);
            manifest.newest_lost_version = manifest.newest_lost_version.max(record.version);
        }
        if matches!(record.content, Content::Missing | Content::Erased) {
            manifest.unread_sectors.insert(record.sector);
        }
        let absent_sectors = &mut manifest.coverage.get_or_insert_default().absent_sectors;
        if !record.content.is_unknown() {
            absent_sectors.remove(record.sector);
        } else if manifest.since.is_none() {
            absent_sectors.insert(record.sector);
        }
        manifest.counts.add_record(&record);
        collected_bytes += record.get_encoded_bytes();
        part.push(item);
    }
    Ok(part)
}

/// After an error it drops the remaining parts, so that the sender never blocks.
fn write_received_parts(
    receiver: &Receiver<(usize, Vec<impl AsRecord>)>,
    directory: &Path,
    recipients: &Recipients,
    has_failed: &AtomicBool,
) -> Result<Vec<(usize, PartSummary)>, BackupError> {
    let write_indexed_part = |(index, records)| {
        let path = directory.join(get_part_name(index));
        write_part(&path, records, recipients)
            .map(|summary| (index, summary))
            .map_err(BackupError::from_io(&path))
    };
    receiver.iter().map(write_indexed_part).collect::<Result<_, _>>().inspect_err(|_| {
        has_failed.store(true, Relaxed);
        receiver.iter().for_each(drop);
    })
}
