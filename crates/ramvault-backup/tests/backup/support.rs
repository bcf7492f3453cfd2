//! A backup directory whose records a test makes up.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use ramvault::{ManifestSigningKey, SECTOR_BYTES, Version};
use ramvault_backup::{
    Backup, BackupError, BackupReader, BackupWriter, Catalog, Content, Identities, Position, Recipients,
    Record,
};
use tempfile::TempDir;

pub const CAPACITY: u64 = 100;
pub static BODIES: [[u8; SECTOR_BYTES]; 4] = [[0xa0; _], [0xa1; _], [0xa2; _], [0xa3; _]];

pub fn create_version(counter: u64) -> Version {
    Version { epoch: 1, counter }
}

pub fn create_record(sector: u32, counter: u64, content: Content<'static>) -> Record<'static> {
    Record { sector, version: create_version(counter), content, is_unverified: false, may_be_outdated: false }
}

/// The body depends on `counter`.
pub fn create_write(sector: u32, counter: u64) -> Record<'static> {
    create_record(sector, counter, Content::Written(&BODIES[counter as usize % BODIES.len()]))
}

/// A directory with a new key pair and a subdirectory for backups.
pub struct Store {
    pub directory: TempDir,
    pub key: ManifestSigningKey,
    pub recipients: Recipients,
}

impl Store {
    pub fn new() -> Self {
        Self::with_key(ManifestSigningKey::from_seed([1; 32], [2; 32]))
    }

    pub fn with_key(key: ManifestSigningKey) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let recipient_path = directory.path().join("identity.pub");
        Identities::generate(&directory.path().join("identity"), &recipient_path).unwrap();
        Self { recipients: Recipients::load(&[recipient_path.to_str().unwrap()]).unwrap(), directory, key }
    }

    pub fn get_root(&self) -> PathBuf {
        self.directory.path().join("backups")
    }

    /// `name` is relative to the volume's subdirectory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.get_root().join(self.key.get_verifying_key().volume_id.to_string()).join(name)
    }

    pub fn open_catalog(&self) -> Catalog {
        Catalog::open(&self.get_root(), self.key.get_verifying_key()).unwrap()
    }

    /// Returns every entry of the volume's subdirectory, without leading zeros.
    pub fn list_entries(&self) -> Vec<String> {
        let entries = fs::read_dir(self.get_path("")).unwrap();
        let mut names =
            Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
        names.sort();
        names.iter().map(|name| name.trim_start_matches('0').to_owned()).collect()
    }

    /// A part has two written sectors.
    pub fn create_writer(&self, position: Position<'_>, counter: u64) -> BackupWriter {
        let snapshot = (CAPACITY, create_version(counter));
        let mut writer =
            BackupWriter::new(&self.open_catalog(), position, snapshot, &self.key, &self.recipients);
        (writer.thread_count, writer.part_bytes) = (2, 2 * SECTOR_BYTES);
        writer
    }

    pub fn write_backup(&self, position: Position<'_>, counter: u64, records: &[Record<'_>]) -> Backup {
        self.create_writer(position, counter).write_backup(records.iter().copied().map(Ok)).unwrap()
    }

    pub fn load_identities(&self) -> Identities {
        Identities::load(&[self.directory.path().join("identity")]).unwrap()
    }

    pub fn open_reader(&self, last_sequence: Option<u64>) -> Result<BackupReader, BackupError> {
        BackupReader::open(
            &self.get_root(),
            self.key.get_verifying_key(),
            self.load_identities(),
            last_sequence,
        )
    }

    pub fn read_state(&self) -> Result<State, BackupError> {
        read_state(&self.open_reader(None)?)
    }
}

/// Adds an empty increment, and beside it a full backup of `records` at version `counter`.
pub fn add_full(store: &Store, counter: u64, records: &[Record<'_>]) {
    let chain = store.open_catalog().load_chain().unwrap();
    let increment = store.write_backup(Position::IncrementOf(chain.get_newest()), counter, &[]);
    store.write_backup(Position::FullAfter(&increment), counter, records);
}

pub fn delete_old_backups(store: &Store, kept_full_count: usize) -> Result<(), BackupError> {
    store.open_catalog().delete_old_backups(NonZero::new(kept_full_count).unwrap())
}

/// The encoding of each sector's record.
pub type State = BTreeMap<u32, Vec<u8>>;

pub fn encode_record(record: Record<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    record.encode(&mut bytes).unwrap();
    bytes
}

pub fn create_state(records: &[Record<'_>]) -> State {
    records.iter().map(|&record| (record.sector, encode_record(record))).collect()
}

pub fn read_state(reader: &BackupReader) -> Result<State, BackupError> {
    let (mut state, mut stream) = (State::new(), reader.read_sectors()?);
    while stream.read_part(|record| assert!(state.insert(record.sector, encode_record(record)).is_none()))? {}
    Ok(state)
}

pub fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}
