//! The backups of a run: where they are, what a host can make of them, and their check against the history.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use ramvault::{ManifestVerifyingKey, Version};
use ramvault_backup::{BackupName, BackupOptions, BackupReader, Catalog, Identities, Recipients};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::history::{ACCOUNT_GROUP_SIZE, Content, Outcome, Snapshot, decode_wallet};

/// Short, so that many faults and takeovers fall within a backup, and retention runs.
const INTERVAL: Duration = Duration::from_millis(100);
const FULL_INTERVAL: Duration = Duration::from_secs(2);

/// A directory with a key pair, the signers' backups, and the host's altered copy of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BackupStore(PathBuf);

impl BackupStore {
    pub fn create(directory: &Path) -> Result<Self> {
        let store = Self(directory.to_owned());
        Identities::generate(&store.get_identity_path(), &store.get_recipient_path())?;
        Ok(store)
    }

    pub fn get_identity_path(&self) -> PathBuf {
        self.0.join("identity")
    }

    pub fn get_recipient_path(&self) -> PathBuf {
        self.0.join("identity.pub")
    }

    pub fn get_backup_path(&self) -> PathBuf {
        self.0.join("backups")
    }

    pub fn get_altered_path(&self) -> PathBuf {
        self.0.join("altered")
    }

    pub fn load_options(&self) -> Result<BackupOptions> {
        let recipients = Recipients::load(&[self.get_recipient_path().to_string_lossy()])?;
        let defaults = BackupOptions::new(self.get_backup_path(), recipients);
        Ok(BackupOptions { interval: INTERVAL, full_interval: FULL_INTERVAL, ..defaults })
    }

    pub fn open_reader(&self, path: &Path, key: ManifestVerifyingKey) -> Result<BackupReader> {
        Ok(BackupReader::open(path, key, Identities::load(&[self.get_identity_path()])?, None)?)
    }

    /// Links the backups into the altered path, withholds the newest ones, and sometimes withholds or replays another.
    /// Returns what it has done.
    pub fn alter_backups(&self, key: ManifestVerifyingKey, random: &mut impl Rng) -> Result<String> {
        let mut catalog = Catalog::open(&self.get_backup_path(), key)?;
        let mut names = catalog.list_names();
        let withheld_count = random.random_range(0..names.len().min(8));
        names.truncate(names.len() - withheld_count);
        let mut sources: BTreeMap<BackupName, BackupName> = names.iter().map(|&name| (name, name)).collect();
        let target_index = names.len() - 1 - random.random_range(0..names.len().min(3));
        let (target, older) = (names[target_index], names[random.random_range(0..=target_index)]);
        let description = match random.random_range(0..4) {
            0 => sources.remove(&target).map(|_| format!(" and {target}")),
            1 => sources.insert(target, older).map(|_| format!(", and replays {older} as {target}")),
            _ => None,
        };
        fs::remove_dir_all(self.get_altered_path()).ok();
        fs::create_dir(self.get_altered_path())?;
        for (name, source) in sources {
            let directory = self.get_altered_path().join(name.to_string());
            fs::create_dir(&directory)?;
            for entry in fs::read_dir(&catalog.load_backup(source)?.path)? {
                let entry = entry?;
                fs::hard_link(entry.path(), directory.join(entry.file_name()))?;
            }
        }
        Ok(format!(
            "the host withholds the newest {withheld_count} backups{}",
            description.unwrap_or_default()
        ))
    }
}

/// Every write that a signer has acknowledged or returned, by sector and version.
#[derive(Default)]
pub(super) struct CommittedWrites(BTreeMap<(u64, Version), Content>);

impl CommittedWrites {
    pub fn record_outcome(&mut self, outcome: &Outcome) {
        let Outcome::Succeeded(accesses) = outcome else { return };
        for access in accesses {
            let values = access.read.into_iter().chain(access.written);
            self.0.extend(values.map(|value| ((access.sector, value.version), value.content)));
        }
    }

    /// Checks that `state` has each sector's last write below `version`.
    ///
    /// A write that the history lacks had an unknown outcome, so any later one below `version` is possible.
    pub fn check_state(&self, state: &[Option<Snapshot>], version: Version) -> Result<()> {
        for (sector, actual) in (0..).zip(state).filter_map(|(sector, value)| Some((sector, (*value)?))) {
            let known_write = self.0.range((sector, Version::UNWRITTEN)..(sector, version)).next_back();
            let expected = known_write
                .map_or(Snapshot::UNWRITTEN, |(&(_, version), &content)| Snapshot { version, content });
            let is_possible = expected.version < actual.version
                && actual.version < version
                && actual.content != Content::Corrupt;
            ensure!(
                actual == expected || is_possible,
                "at version {version}, the backup has {actual:?} in sector {sector}, expected {expected:?}"
            );
        }
        Ok(())
    }
}

/// Returns each sector's value in the backup, or `None` if it is missing, erased or lost there. It fails if the backup
/// has a part of a transfer.
pub(super) fn read_state(
    reader: &BackupReader,
    run_id: u64,
    sector_count: u64,
) -> Result<Vec<Option<Snapshot>>> {
    use ramvault_backup::Content::{Discarded, Erased, Lost, Missing, Unwritten, Written};
    let (mut state, mut stream) =
        (vec![Some(Snapshot::UNWRITTEN); sector_count as usize], reader.read_sectors()?);
    while stream.read_part(|record| {
        let content = match record.content {
            Written(data) => Some(decode_wallet(run_id, record.sector.into(), data)),
            Discarded => Some(Content::Discarded),
            Unwritten => Some(Content::Unwritten),
            Lost | Missing | Erased => None,
        };
        state[record.sector as usize] = content.map(|content| Snapshot { version: record.version, content });
    })? {}
    // These have the state of an earlier snapshot.
    stream.get_missing_sectors().iter().for_each(|sector| state[sector as usize] = None);
    for (index, group) in state.chunks(ACCOUNT_GROUP_SIZE as usize).enumerate() {
        let sum: Option<i64> = group.iter().map(|value| Some((*value)?.content.get_wallet().balance)).sum();
        ensure!(
            sum.is_none_or(|sum| sum == 0),
            "the balances of account group {index} sum to {sum:?}, expected 0"
        );
    }
    Ok(state)
}
