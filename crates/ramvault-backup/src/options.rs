//! The settings of backups, and their command-line options.

use std::num::{NonZero, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;

use crate::staging::{create_directory, create_staging_directory};
use crate::{BackupError, Recipients};

const DEFAULT_INTERVAL: Duration = Duration::from_secs(5);
const DEFAULT_FULL_INTERVAL: Duration = Duration::from_secs(3_600);
const DEFAULT_KEPT_FULL_COUNT: NonZeroUsize = NonZero::new(2).unwrap();
const MAX_INTERVAL: Duration = Duration::from_secs(31_536_000);
/// A thread writes 0.37 GB/s, and 12 GB should take at most 15 s (`journal/backup-files.md`).
const MAX_DEFAULT_THREAD_COUNT: usize = 3;
const CORES_PER_THREAD: usize = 3;

/// Where and how often a signer exports its volume.
#[derive(Clone, Debug)]
pub struct BackupOptions {
    /// Gets one subdirectory for each volume.
    pub directory: PathBuf,
    /// Whoever chooses these can read every sector, so they must not come from the host.
    pub recipients: Recipients,
    /// The time between increments; 5 s.
    pub interval: Duration,
    /// The longest time between full backups; an hour. One is also due before the increments outgrow the last one.
    pub full_interval: Duration,
    /// Retention keeps this many full backups, and every increment since the oldest of them; 2.
    pub kept_full_count: NonZeroUsize,
    /// Threads that encrypt one backup; a third of the cores, and at most 3.
    pub thread_count: usize,
    /// Whether an earlier signer may have written backups to another directory; false. Set it in a standby. The first
    /// backup in an empty directory then gets a number above theirs, so that one archive can hold both directories.
    pub has_predecessor: bool,
    /// Whether the loop may create the volume's subdirectory at its start; true. It never creates it again.
    pub may_create_directory: bool,
}

impl BackupOptions {
    /// Returns the defaults.
    pub fn new(directory: impl Into<PathBuf>, recipients: Recipients) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            directory: directory.into(),
            recipients,
            interval: DEFAULT_INTERVAL,
            full_interval: DEFAULT_FULL_INTERVAL,
            kept_full_count: DEFAULT_KEPT_FULL_COUNT,
            thread_count: (core_count / CORES_PER_THREAD).clamp(1, MAX_DEFAULT_THREAD_COUNT),
            has_predecessor: false,
            may_create_directory: true,
        }
    }

    /// Creates the directory, and checks that it is writable. Call it before an attach, so that a typing error fences
    /// nobody. A full disk passes, because it must not keep a signer from starting.
    pub fn prepare_directory(&self) -> Result<(), BackupError> {
        match create_directory(&self.directory)
            .map_err(BackupError::from_io(&self.directory))
            .and_then(|()| create_staging_directory(&self.directory, 0))
        {
            Err(error) if error.is_disk_full() => Ok(()),
            result => result.map(drop),
        }
    }

    pub(crate) fn validate(&self) -> Result<(), BackupError> {
        let durations = [("interval", self.interval), ("full_interval", self.full_interval)];
        match durations.into_iter().find(|(_, value)| value.is_zero() || *value > MAX_INTERVAL) {
            Some((name, value)) => Err(BackupError::InvalidOptions(format!(
                "{name} is {value:?}, expected more than 0 and at most {MAX_INTERVAL:?}"
            ))),
            None => Ok(()),
        }
    }
}

/// The options that turn on a signer's backups. Include them with `#[command(flatten)]`.
#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct BackupArguments {
    /// Back up the volume, encrypted to this age public key, or to each key in this file. May be repeated. A backup keeps
    /// keys that are deleted later [default: no backups]
    #[arg(long = "backup-recipient", value_name = "KEY")]
    backup_recipients: Vec<String>,

    /// The directory for backups
    #[arg(
        long = "backup-dir",
        value_name = "DIR",
        default_value = "ramvault-backup",
        requires = "backup_recipients"
    )]
    backup_directory: PathBuf,

    /// Seconds between incremental backups
    #[arg(long, value_name = "N", default_value_t = DEFAULT_INTERVAL.as_secs(), requires = "backup_recipients",
          value_parser = value_parser!(u64).range(1..=MAX_INTERVAL.as_secs()))]
    backup_seconds: u64,

    /// Most seconds between full backups
    #[arg(long, value_name = "N", default_value_t = DEFAULT_FULL_INTERVAL.as_secs(), requires = "backup_recipients",
          value_parser = value_parser!(u64).range(1..=MAX_INTERVAL.as_secs()))]
    backup_full_seconds: u64,

    /// Full backups to keep, with the increments since the oldest
    #[arg(long, value_name = "N", default_value_t = DEFAULT_KEPT_FULL_COUNT, requires = "backup_recipients")]
    backup_keep: NonZeroUsize,
}

impl BackupArguments {
    /// Loads the recipients and prepares the directory. Returns `None` if backups are off.
    pub fn load_options(&self) -> Result<Option<BackupOptions>, BackupError> {
        let options = self.parse_options()?;
        options.as_ref().map_or(Ok(()), BackupOptions::prepare_directory).map(|()| options)
    }

    pub(crate) fn parse_options(&self) -> Result<Option<BackupOptions>, BackupError> {
        if self.backup_recipients.is_empty() {
            return Ok(None);
        }
        let options = BackupOptions {
            interval: Duration::from_secs(self.backup_seconds),
            full_interval: Duration::from_secs(self.backup_full_seconds),
            kept_full_count: self.backup_keep,
            ..BackupOptions::new(&self.backup_directory, Recipients::load(&self.backup_recipients)?)
        };
        Ok(Some(options))
    }
}
