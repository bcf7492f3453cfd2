//! Limits and tuning of an attached volume.

use std::num::NonZero;
use std::time::Duration;

use ramvault_protocol::WriterConfig;
use ramvault_protocol::volume::VolumeConfig;

use crate::{BackupPolicy, Error, Tuning, WriteRouting};

/// With fewer cores, a polling thread takes its core from the signer's other threads.
const MIN_POLLING_CORE_COUNT: usize = 8;
/// Fewer threads send fewer and larger requests under load (`journal/cold-reads.md`).
const CORES_PER_HOME_THREAD: usize = 4;
/// At the peak rate the senders do a third of all work, and those without a job sleep (`journal/overload.md`).
const CORES_PER_SENDER_THREAD: usize = 2;
const CORES_PER_POLLING_SENDER: usize = 5;
const MAX_DEFAULT_SENDER_THREAD_COUNT: usize = 6;
/// A third costs another core, and lowers no latency (`journal/commit-path.md`).
const MAX_POLLING_SENDER_COUNT: usize = 2;
/// The protected three quarters of such a read cache hold a hot set of 1% of the volume.
const SECTORS_PER_CACHED_SECTOR: u64 = 64;
/// A read cache grows to at most 1 / this of the memory that a whole volume may take.
const READ_CACHE_MEMORY_DIVISOR: u64 = 4;
/// Entries grow with the round trip, so a slow network gets fewer and larger messages.
const CACHE_OPEN_ENTRY_COUNT: usize = 4;
/// Under a heavy load the next batch arrives within this time, and carries the commit at no extra wakeup.
const HOME_NOTICE_DELAY: Duration = Duration::from_millis(20);
/// No caller waits for a write-back, and a home member often waits milliseconds for a CPU.
const HOME_SPARE_DELAY: Duration = Duration::from_millis(10);
/// Each can hold a sector, so this many take 4 GiB.
const MAX_OPEN_OPERATIONS: usize = 1 << 20;
const MAX_SENDER_THREAD_COUNT: usize = 64;
const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

/// Limits and tuning for [`Volume::attach_with_options`](crate::Volume::attach_with_options).
/// No option affects safety.
///
/// ```
/// use std::time::Duration;
///
/// let options = ramvault::Options { operation_timeout: Duration::from_secs(1), ..Default::default() };
/// ```
#[derive(Clone, Debug)]
pub struct Options {
    /// How long attach may take. The default is 8 s. The attaches of a migration take longer while labels arrive.
    pub attach_timeout: Duration,
    /// How long an operation may stay open. The default is 5 s.
    pub operation_timeout: Duration,
    /// More operations are refused as [`Error::Overloaded`]. The default is 65,536.
    ///
    /// A batch counts once for each of its sectors. With a lower limit it counts less, so that 65,536 sectors still fit.
    pub max_open_operations: usize,
    /// The most sectors that the signer caches, at 4 KiB each. 0 disables the cache. The default is 49,152.
    pub read_cache_sectors: usize,
    /// The threads that serve the home arrays. `None` is one per 4 cores. The cache array has its own.
    pub home_thread_count: Option<usize>,
    /// Lets the volume's thread and up to two sender threads poll instead of sleep while they have traffic. That
    /// lowers latency, and costs up to one core for each. The default is on with 8 cores or more.
    pub polling: bool,
    /// Threads that write to the cache array's sockets and encode its large entries. Without `polling` they take
    /// only large jobs, which high write rates produce. The default is one per 2 cores, at most 6.
    pub sender_thread_count: usize,
    /// Whether a write goes to the cache array or to its home.
    pub write_routing: WriteRouting,
    /// Sets [`keep_volume_in_memory`](Self::keep_volume_in_memory) once the volume takes at most half of the available
    /// memory, and `read_cache_sectors` has its default. If memory then runs out, the signer frees the volume and
    /// uses the read cache. It is on. Turn it off in a program that makes only a few calls.
    ///
    /// If the volume does not fit, this raises the read cache to 1/64 of the volume, within an eighth of that memory.
    pub keep_volume_if_it_fits: bool,
    /// Loads every sector in the background and keeps it, so that every update takes one round trip. That takes 4.4 KB
    /// of memory per written sector, and reads the whole volume after each attach (`journal/preload.md`). It is off
    /// because it ignores the available memory. Turn it on for a volume that fits, but takes more than half.
    pub keep_volume_in_memory: bool,
    /// A snapshot fails when it keeps more old values than this, at 4 KiB each. The default is 65,536.
    pub max_snapshot_sectors: usize,
    /// Lets the volume refuse an attach that would end or redirect its backups. The default checks nothing, and
    /// `ramvault_backup::SignerSetup` has the value for a signer.
    pub backup_policy: BackupPolicy,
    /// Has no effect. Programs written for release 0.3.0 may set it.
    pub relay_interval: Option<Duration>,
    /// Switches for trade-offs.
    pub tuning: Tuning,
}

impl Default for Options {
    fn default() -> Self {
        let config = VolumeConfig::default();
        Self {
            attach_timeout: config.attach_timeout,
            operation_timeout: config.operation_timeout,
            max_open_operations: config.max_open_operations,
            read_cache_sectors: config.read_cache_sectors,
            home_thread_count: None,
            polling: get_core_count() >= MIN_POLLING_CORE_COUNT,
            sender_thread_count: (get_core_count() / CORES_PER_SENDER_THREAD)
                .min(MAX_DEFAULT_SENDER_THREAD_COUNT),
            write_routing: config.write_routing,
            keep_volume_if_it_fits: true,
            keep_volume_in_memory: config.keep_volume_in_memory,
            max_snapshot_sectors: config.max_snapshot_sectors,
            tuning: Tuning::default(),
            backup_policy: config.backup_policy,
            relay_interval: None,
        }
    }
}

impl Options {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        let durations = [
            ("attach_timeout", self.attach_timeout),
            ("operation_timeout", self.operation_timeout),
            ("tuning.home_spare_delay", self.tuning.home_spare_delay.unwrap_or(HOME_SPARE_DELAY)),
        ];
        if let Some((name, value)) =
            durations.iter().find(|(_, value)| value.is_zero() || *value > MAX_TIMEOUT)
        {
            let message = format!("{name} is {value:?}, expected more than 0 and at most {MAX_TIMEOUT:?}");
            return Err(Error::InvalidConfiguration(message));
        }
        let counts = [
            ("max_open_operations", self.max_open_operations, 1..=MAX_OPEN_OPERATIONS),
            ("max_snapshot_sectors", self.max_snapshot_sectors, 1..=usize::MAX),
            ("home_thread_count", self.home_thread_count.unwrap_or(1), 1..=usize::MAX),
            ("sender_thread_count", self.sender_thread_count, 0..=MAX_SENDER_THREAD_COUNT),
        ];
        if let Some((name, value, range)) = counts.iter().find(|(_, value, range)| !range.contains(value)) {
            let (relation, bound) =
                if value < range.start() { ("least", range.start()) } else { ("most", range.end()) };
            return Err(Error::InvalidConfiguration(format!(
                "{name} is {value}, expected at {relation} {bound}"
            )));
        }
        Ok(())
    }

    pub(crate) fn create_writer_config(&self, is_home: bool) -> WriterConfig {
        let config = if is_home {
            WriterConfig {
                max_open_entries: 2,
                notice_delay: HOME_NOTICE_DELAY,
                late_member_margin: 0,
                min_spare_delay: self.tuning.home_spare_delay.unwrap_or(HOME_SPARE_DELAY),
                ..WriterConfig::default()
            }
        } else {
            WriterConfig { max_open_entries: CACHE_OPEN_ENTRY_COUNT, ..WriterConfig::default() }
        };
        WriterConfig {
            late_member_margin: self.tuning.late_member_margin.unwrap_or(config.late_member_margin),
            ..config
        }
    }

    pub(crate) fn create_volume_config(
        &self,
        sector_count: u64,
        count_fitting_sectors: impl FnOnce() -> u64,
    ) -> VolumeConfig {
        let defaults = VolumeConfig::default();
        let fitting_count = if self.may_keep_volume() { count_fitting_sectors() } else { 0 };
        let does_volume_fit = fitting_count >= sector_count;
        // The cache of a volume that fits is used only once memory is short.
        let scaled_cache_sectors = match does_volume_fit {
            true => 0,
            false => {
                (sector_count / SECTORS_PER_CACHED_SECTOR).min(fitting_count / READ_CACHE_MEMORY_DIVISOR)
            }
        };
        VolumeConfig {
            attach_timeout: self.attach_timeout,
            operation_timeout: self.operation_timeout,
            max_open_operations: self.max_open_operations,
            max_open_writes: self.max_open_operations.max(defaults.max_open_writes),
            read_cache_sectors: self.read_cache_sectors.max(scaled_cache_sectors as usize),
            write_routing: self.write_routing,
            max_snapshot_sectors: self.max_snapshot_sectors,
            backup_policy: self.backup_policy.clone(),
            keep_volume_in_memory: self.keep_volume_in_memory || does_volume_fit,
            ..defaults
        }
    }

    /// A program that sizes the read cache has chosen how much memory the volume takes.
    pub(crate) fn may_keep_volume(&self) -> bool {
        self.keep_volume_if_it_fits && self.read_cache_sectors == VolumeConfig::default().read_cache_sectors
    }

    pub(crate) fn get_polling_sender_count(&self) -> usize {
        let limit = (get_core_count() / CORES_PER_POLLING_SENDER).clamp(1, MAX_POLLING_SENDER_COUNT);
        if self.polling { self.sender_thread_count.min(limit) } else { 0 }
    }

    pub(crate) fn get_home_thread_count(&self, home_count: usize) -> usize {
        self.home_thread_count.unwrap_or(get_core_count() / CORES_PER_HOME_THREAD).clamp(1, home_count)
    }
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_that_fits_is_kept_unless_the_program_has_limited_its_memory() {
        let cases = [
            (Options::default(), true, true),
            (Options::default(), false, false),
            (Options { keep_volume_if_it_fits: false, ..Options::default() }, true, false),
            (Options { read_cache_sectors: 1_000, ..Options::default() }, true, false),
            (Options { keep_volume_in_memory: true, ..Options::default() }, false, true),
        ];
        for (options, does_fit, expected) in cases {
            assert_eq!(
                options.create_volume_config(100, || 99 + u64::from(does_fit)).keep_volume_in_memory,
                expected,
                "{options:?}"
            );
        }
    }

    #[test]
    fn the_default_read_cache_grows_with_a_volume_that_does_not_fit() {
        let cases = [
            (Options::default(), 16_000_000, 8_000_000, 250_000),
            (Options::default(), 16_000_000, 400_000, 100_000),
            (Options::default(), 16_000_000, 0, 49_152),
            (Options::default(), 3_000_000, 2_000_000, 49_152),
            (Options::default(), 16_000_000, 16_000_000, 49_152),
            (Options { keep_volume_if_it_fits: false, ..Options::default() }, 16_000_000, 8_000_000, 49_152),
            (Options { read_cache_sectors: 1_000, ..Options::default() }, 16_000_000, 8_000_000, 1_000),
        ];
        for (options, sector_count, fitting_count, expected) in cases {
            let config = options.create_volume_config(sector_count, || fitting_count);
            assert_eq!(config.read_cache_sectors, expected, "{fitting_count} of {sector_count} sectors fit");
        }
    }
}
