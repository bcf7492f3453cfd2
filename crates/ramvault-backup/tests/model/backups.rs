//! The steps that scan the signer's volume, write and read its backups, and restore them in place.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroUsize;

use ramvault::{SECTOR_BYTES, Sector, Version};
use ramvault_backup::{Backup, BackupError, BackupName, BackupReader, BackupWriter, Identities, Position};
use ramvault_protocol::volume::{
    CopyOutcome, Corruption, OfferMode, Operation, Outcome, ScanItem, ScanValue, SectorContent, SectorValue,
    SnapshotCommand, SnapshotId, VolumeError,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::archive::{Archive, Condition, ModelBackup};
use crate::history::{Item, ScanResult, SectorHistory, Value};
use crate::run::{CAPACITY, Run};

const MAX_SCAN_ATTEMPTS: usize = 2;

struct OpenSnapshot {
    id: SnapshotId,
    is_partial: bool,
    version: Version,
    /// As of its start.
    histories: Vec<SectorHistory>,
}

pub struct OpenBackup {
    snapshot: OpenSnapshot,
    writer: BackupWriter,
    has_parallel_increments: bool,
    preceding_full_name: Option<BackupName>,
}

/// A copy that an application keeps current with nothing but the lists of changes.
#[derive(Default)]
pub struct Mirror {
    version: Version,
    /// The last listed item of each sector, unless it was missing.
    items: BTreeMap<u64, Item>,
    /// The sectors that the current signer has restored since `version`.
    pub restored_sectors: BTreeSet<u64>,
    /// The sectors that a migration has given up without a version since `version`.
    pub unknown_sectors: BTreeSet<u64>,
}

impl OpenSnapshot {
    fn check_value(&self, source: &str, sector: u64, value: Value) {
        let history = &self.histories[sector as usize];
        assert!(
            history.is_possible(value) && value.version < self.version,
            "{source}: sector {sector} is {value:?} at version {}, expected {history:?}",
            self.version
        );
    }
}

impl Run {
    pub fn get_archive(&mut self) -> &mut Archive {
        self.archives.last_mut().unwrap()
    }

    fn call_snapshot(&mut self, id: SnapshotId, command: SnapshotCommand) -> Result<Outcome, VolumeError> {
        self.call(Operation::Snapshot(id, command.into()))
    }

    fn start_snapshot(&mut self, command: SnapshotCommand) -> Option<OpenSnapshot> {
        let (id, histories) = (self.create_id(), self.histories.clone());
        let is_partial = matches!(command, SnapshotCommand::StartPartial);
        let result = self.call_snapshot(id, command);
        self.trace(format_args!("  {result:?}"));
        if let Ok(Outcome::Snapshot(version)) = result {
            return Some(OpenSnapshot { id, is_partial, version, histories });
        }
        self.call_snapshot(id, SnapshotCommand::Release).unwrap();
        None
    }

    /// Returns the checked items, unless an array does not answer. Releases the snapshot.
    fn scan_snapshot(&mut self, snapshot: &OpenSnapshot) -> Option<ScanResult> {
        let (mut scan, mut attempt_count) = (ScanResult::default(), 0);
        while attempt_count < MAX_SCAN_ATTEMPTS {
            match self.call_snapshot(snapshot.id, SnapshotCommand::ReadBatch) {
                Ok(Outcome::ScanBatch(Some(batch))) => {
                    for ScanItem { sector, value } in
                        batch.into_iter().map(|item| item.map_value(|value| Value::from(&value)))
                    {
                        let items = match scan.items.get(&sector) {
                            Some(ScanValue::Lost(_) | ScanValue::Missing) if snapshot.is_partial => {
                                &mut scan.committed_items
                            }
                            _ => &mut scan.items,
                        };
                        assert!(items.insert(sector, value).is_none(), "scan: sector {sector} is repeated");
                    }
                }
                Ok(Outcome::ScanBatch(None)) => break,
                Err(VolumeError::Unavailable(_)) => attempt_count += 1,
                result => panic!("scan: a batch is {result:?}"),
            }
        }
        self.call_snapshot(snapshot.id, SnapshotCommand::Release).unwrap();
        for (sector, item) in scan.iter_items() {
            self.trace(format_args!("  sector {sector}: {item:?}"));
            let index = sector as usize;
            match item {
                ScanValue::Stored(value) => snapshot.check_value("scan", sector, *value),
                ScanValue::Lost(_) => assert!(
                    !snapshot.histories[index].must_be_readable
                        || snapshot.histories[index].loss_count < self.histories[index].loss_count,
                    "scan: sector {sector} is lost, expected {:?}",
                    snapshot.histories[index]
                ),
                ScanValue::Erased => assert!(
                    !snapshot.is_partial && self.histories[index].confirmed.version >= snapshot.version,
                    "scan: sector {sector} is erased in a backup, or without a later write"
                ),
                ScanValue::Missing => {}
            }
        }
        (attempt_count < MAX_SCAN_ATTEMPTS).then_some(scan)
    }

    fn create_backup(&mut self, snapshot: OpenSnapshot, position: Position<'_>) -> OpenBackup {
        let (archive, recipients) = (self.archives.last().unwrap(), self.recipients.last().unwrap());
        let description = (CAPACITY, snapshot.version);
        let mut writer =
            BackupWriter::new(&archive.open_catalog(), position, description, &archive.key, recipients);
        writer.part_bytes = 5 * SECTOR_BYTES;
        let preceding_full_name = archive.open_catalog().list_names().into_iter().rfind(|name| name.is_full);
        OpenBackup {
            snapshot,
            writer,
            has_parallel_increments: matches!(position, Position::FullAfter(_)),
            preceding_full_name,
        }
    }

    /// Publishes `backup`, unless its scan or the disk fails.
    fn finish_backup(&mut self, backup: OpenBackup) -> Option<Backup> {
        let OpenBackup { snapshot, writer, has_parallel_increments, preceding_full_name } = backup;
        let scan = self.scan_snapshot(&snapshot)?;
        let has_write_error = self.random.random_bool(0.04);
        let error = BackupError::Io { path: "part".into(), cause: io::ErrorKind::StorageFull.into() };
        let records = scan.iter_items().map(|(sector, item)| {
            Ok(ScanItem { sector, value: item.clone() }.map_value(|value| {
                Sector::from_backup(value.version, value.id.map(u64::to_le_bytes).as_ref().map(|id| &id[..]))
                    .unwrap()
            }))
        });
        let result = writer.write_backup(records.chain(has_write_error.then_some(Err(error))));
        assert_eq!(result.is_err(), has_write_error, "writer: {result:?}");
        self.coverage.add("write error", has_write_error.into());
        let backup = result.ok()?;
        let name = backup.manifest.get_name();
        self.trace(format_args!("  published {name}"));
        self.coverage.add("value beneath an open write", scan.committed_items.len() as u64);
        self.coverage.add("backup beside a full backup", self.open_full.is_some().into());

        let recipient_index = self.recipients.len() - 1;
        let archive = self.get_archive();
        for sector in (0..CAPACITY).filter(|sector| !scan.items.contains_key(sector)) {
            match archive.find_newest_item(sector) {
                Some(ScanValue::Stored(value)) if !name.is_full => {
                    snapshot.check_value("increment", sector, *value)
                }
                Some(ScanValue::Lost(_)) if !name.is_full => {}
                item => panic!("scan: {name} omits sector {sector}, whose last item is {item:?}"),
            }
        }
        let condition = Condition::Intact;
        archive.backups.insert(
            name,
            ModelBackup { scan, recipient_index, has_parallel_increments, preceding_full_name, condition },
        );
        self.check_backups();
        Some(backup)
    }

    /// Like the loop, it writes an increment if the chain loads and has the current recipient, or else a new chain.
    fn try_next_backup(&mut self) -> Option<Backup> {
        let (keys, mut catalog) =
            (self.recipients.last().unwrap().list_keys(), self.get_archive().open_catalog());
        let chain = catalog.load_chain().ok().filter(|chain| chain.get_newest().manifest.recipients == keys);
        if chain.is_none() && self.open_full.is_some() {
            self.finish_full_backup();
            return self.try_next_backup();
        }
        let snapshot = self.start_snapshot(SnapshotCommand::StartPartial)?;
        let backup = match chain {
            None => self.create_backup(snapshot, Position::NewChain),
            Some(chain) => {
                let (parent, extra_sectors) = catalog.plan_increment(&chain, snapshot.version.epoch);
                let selection =
                    SnapshotCommand::SelectChanges { since: parent.manifest.version, extra_sectors };
                self.call_snapshot(snapshot.id, selection).unwrap();
                self.create_backup(snapshot, Position::IncrementOf(&parent))
            }
        };
        self.finish_backup(backup)
    }

    pub fn write_next_backup(&mut self) {
        self.try_next_backup();
    }

    pub fn write_new_chain(&mut self) {
        if self.open_full.is_none()
            && let Some(snapshot) = self.start_snapshot(SnapshotCommand::StartPartial)
        {
            let backup = self.create_backup(snapshot, Position::NewChain);
            self.finish_backup(backup);
        }
    }

    /// Starts a full backup after an increment, or finishes it and applies the retention.
    pub fn continue_full_backup(&mut self) {
        if self.open_full.is_none() {
            let Some(increment) = self.try_next_backup().filter(|backup| backup.manifest.since.is_some())
            else {
                return;
            };
            // The volume serves while the increment is written.
            if self.random.random_bool(0.3) {
                self.write_sectors();
            }
            let Some(snapshot) = self.start_snapshot(SnapshotCommand::StartPartial) else { return };
            self.open_full = Some(self.create_backup(snapshot, Position::FullAfter(&increment)));
            if self.random.random_bool(0.5) {
                return;
            }
        }
        self.finish_full_backup();
    }

    pub fn finish_full_backup(&mut self) {
        let Some(full) = self.open_full.take().and_then(|backup| self.finish_backup(backup)) else { return };
        if self.random.random_bool(0.08) {
            self.damage_named_backup(full.manifest.get_name(), false);
        }
        self.apply_retention();
    }

    /// The loop applies it on the thread that writes the full backups.
    pub fn apply_retention(&mut self) {
        if self.open_full.is_none() {
            let kept_full_count = NonZeroUsize::new(self.random.random_range(1..=2)).unwrap();
            let deleted_count = self.get_archive().check_retention(kept_full_count);
            self.coverage.add("deleted by retention", deleted_count);
            let names = Vec::from_iter(
                self.get_archive().open_catalog().list_names().iter().map(ToString::to_string),
            );
            self.trace(format_args!("  kept_full_count {kept_full_count} leaves {names:?}"));
            self.check_backups();
        }
    }

    pub fn damage_backup(&mut self) {
        let mut names = self.get_archive().list_intact_names();
        if self.random.random_bool(0.4) {
            names.retain(|name| name.is_full);
        }
        let Some(&name) = names.choose(&mut self.random) else { return };
        let should_remove = self.open_full.is_none() && self.random.random_bool(0.3);
        self.damage_named_backup(name, should_remove);
    }

    fn damage_named_backup(&mut self, name: BackupName, should_remove: bool) {
        let id = self.create_id();
        let (original_path, archive) =
            (self.directory.path().join(format!("original-{id}")), self.archives.last_mut().unwrap());
        let kind = match should_remove {
            true if archive.remove_backup(name, original_path.clone()) => "removed backup",
            true => "removed backup that no other names",
            false => archive.damage_file(name, original_path, &mut self.random),
        };
        self.trace(format_args!("  {kind}: {name}"));
        self.coverage.add(kind, 1);
        self.check_backups();
    }

    pub fn repair_backups(&mut self) {
        self.archives.iter_mut().for_each(Archive::repair_files);
        self.check_backups();
    }

    /// Also reads without the identities of the replaced recipients.
    fn check_backups(&mut self) {
        if self.recipients.len() > 1 {
            self.open_checked_reader(self.get_volume_index(), self.recipients.len() - 1);
        }
        if self.open_checked_reader(self.get_volume_index(), 0).is_none() {
            return self.coverage.add("refusal", 1);
        }
        for sector in 0..CAPACITY {
            let archive = self.get_archive();
            let value = archive.find_last_state(sector, |_| true).get_value();
            let path = match (archive.find_newest_item(sector), value) {
                (Some(ScanValue::Lost(_)), Some(Value { id: Some(_), .. })) => {
                    "earlier copy of a lost sector"
                }
                (Some(ScanValue::Missing), Some(Value { id: Some(_), .. })) => {
                    "earlier copy of a missing sector"
                }
                (Some(ScanValue::Lost(_) | ScanValue::Missing), Some(_)) => "earlier tombstone",
                _ => continue,
            };
            self.coverage.add(path, 1);
        }
    }

    pub fn open_checked_reader(
        &self,
        volume_index: usize,
        first_recipient_index: usize,
    ) -> Option<BackupReader> {
        let paths = Vec::from_iter(
            (first_recipient_index..self.recipients.len()).map(|index| self.get_identity_path(index)),
        );
        self.archives[volume_index].check_reader(Identities::load(&paths).unwrap(), first_recipient_index)
    }

    /// Returns the reader's sectors, with bodies of the simulated size.
    pub fn read_backup_items(&self, reader: &BackupReader) -> Vec<ScanItem> {
        let convert_sector = |sector: Sector| {
            let Value { version, id } = Value::decode(sector.version(), sector.data());
            let content = match id {
                Some(id) => SectorContent::Written(self.create_body(id)),
                None if version == Version::UNWRITTEN => SectorContent::Unwritten,
                None => SectorContent::Discarded,
            };
            SectorValue { version, content }
        };
        let mut stream = reader.read_sectors().unwrap();
        stream.iter_items().flat_map(Result::unwrap).map(|item| item.map_value(convert_sector)).collect()
    }

    pub fn restore_in_place(&mut self) {
        // Reads put the values into the signer's memory, from which it heals a later loss.
        let should_read = self.random.random_bool(0.5);
        self.offer_backups(should_read);
    }

    /// Offers the backups of the volume and of its migration's source. Returns the number of restored sectors.
    pub fn offer_backups(&mut self, should_read: bool) -> u64 {
        let (volume_index, mut restored_count) = (self.get_volume_index(), 0);
        let volume = self.executor.simulation.borrow().volumes[volume_index].clone();
        for archive_index in volume_index.saturating_sub(1)..=volume_index {
            let Some(reader) = self.open_checked_reader(archive_index, 0) else { continue };
            reader.check_lineage(volume.id, volume.import_source).expect("restore: the backups are refused");
            let copies =
                Vec::from_iter(self.read_backup_items(&reader).into_iter().filter_map(
                    |item| match item.value {
                        ScanValue::Stored(value) if value.content.get_body().is_some() => {
                            Some((item.sector, value))
                        }
                        _ => None,
                    },
                ));
            let result =
                self.call(Operation::OfferCopies { copies: copies.clone(), mode: OfferMode::Restore });
            let Ok(Outcome::Offered(outcomes)) = result else { continue };
            let mut answered_copies = BTreeMap::new();
            for ((sector, copy), outcome) in copies.into_iter().zip(outcomes) {
                self.trace(format_args!("  sector {sector} of version {}: {outcome:?}", copy.version));
                answered_copies
                    .extend((outcome != CopyOutcome::Unavailable).then_some((sector, copy.version)));
                if outcome == CopyOutcome::Restored {
                    self.histories[sector as usize].must_be_readable = true;
                    self.mirror.restored_sectors.insert(sector);
                    self.coverage.add("restore in place", 1);
                    self.coverage
                        .add("restore from the source's backups", (archive_index < volume_index).into());
                    restored_count += 1;
                }
            }
            if should_read {
                for (sector, error) in self.read_sectors() {
                    if let VolumeError::Corrupt(Corruption::LostSector(lost)) = error {
                        let version = answered_copies.get(&sector).copied();
                        assert!(
                            version.is_none() || lost.version != version,
                            "restore: {lost:?} remains beside its copy"
                        );
                    }
                }
            }
        }
        restored_count
    }

    /// Requires that the changes since the last call include every write and restore.
    pub fn update_mirror(&mut self) {
        let Some(snapshot) = self.start_snapshot(SnapshotCommand::Start) else { return };
        let selection =
            SnapshotCommand::SelectChanges { since: self.mirror.version, extra_sectors: Vec::new() };
        self.call_snapshot(snapshot.id, selection).unwrap();
        let Some(ScanResult { items: changes, .. }) = self.scan_snapshot(&snapshot) else { return };
        for sector in (0..CAPACITY).filter(|sector| !changes.contains_key(sector)) {
            let version = snapshot.histories[sector as usize].confirmed.version;
            assert!(version < self.mirror.version, "changes: they omit write {version} of sector {sector}");
            assert!(
                !self.mirror.restored_sectors.contains(&sector),
                "changes: they omit the restore of sector {sector}"
            );
            assert!(
                !self.mirror.unknown_sectors.contains(&sector),
                "changes: they omit given-up sector {sector}"
            );
            if let Some(ScanValue::Stored(value)) = self.mirror.items.get(&sector) {
                snapshot.check_value("changes", sector, *value);
            }
        }
        self.mirror.items.extend(changes.into_iter().filter(|(_, item)| *item != ScanValue::Missing));
        self.mirror = Mirror {
            version: snapshot.version,
            items: std::mem::take(&mut self.mirror.items),
            ..Mirror::default()
        };
    }
}
