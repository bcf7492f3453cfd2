//! Limits and tuning of an attached volume.

use std::num::NonZero;
use std::time::Duration;

use ramvault_protocol::volume::VolumeConfig;

use crate::{Error, SparePolicy, Tuning, WriteRouting, WriterConfig};

/// With fewer cores, a polling thread takes its core from the signer's other threads.
const MIN_POLLING_CORE_COUNT: usize = 8;
const CORES_PER_HOME_THREAD: usize = 3;
const CORES_PER_SENDER_THREAD: usize = 5;
const MAX_DEFAULT_SENDER_THREAD_COUNT: usize = 6;
/// Entries grow with the round trip, so a slow network gets fewer and larger messages.
const CACHE_OPEN_ENTRY_COUNT: usize = 3;
/// Under a heavy load the next batch arrives within this time, and carries the commit at no extra wakeup.
const HOME_NOTICE_DELAY: Duration = Duration::from_millis(20);
/// No caller waits for a write-back, and a home member often waits milliseconds for a CPU.
const HOME_SPARE_DELAY: Duration = Duration::from_millis(10);
const MAX_RELAY_INTERVAL: Duration = Duration::from_millis(100);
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
    /// How long attach may take. The default is 8 s.
    pub attach_timeout: Duration,
    /// How long an operation may stay open. The default is 5 s.
    pub operation_timeout: Duration,
    /// More operations are refused as [`Error::Overloaded`]. The default is 16,384.
    pub max_open_operations: usize,
    /// The most sectors that the signer caches, at 4 KiB each. 0 disables the cache. The default is 49,152.
    pub read_cache_sectors: usize,
    /// The threads that serve the home arrays. `None` is one per 3 cores. The cache array has its own.
    pub home_thread_count: Option<usize>,
    /// Lets the cache array's thread poll instead of sleep while it has traffic, and a home thread while it
    /// waits for a read. That lowers latency and costs about one core. The default is on with 8 cores or more.
    pub polling: bool,
    /// The CPUs of the cache array's thread. Empty, the default, leaves the choice to the kernel, because
    /// the library cannot know which CPUs are free.
    ///
    /// In a virtual machine the kernel often queues a woken thread behind a running one while other CPUs
    /// are idle, so write-back delays commits by a millisecond. If latency matters, give this thread, the
    /// home threads and the callers disjoint CPUs (`journal/polling-and-affinity.md`).
    pub cache_thread_cpus: Vec<usize>,
    /// The CPUs of the home arrays' threads. Empty by default.
    pub home_thread_cpus: Vec<usize>,
    /// The CPUs of the sender threads. Empty by default.
    pub sender_thread_cpus: Vec<usize>,
    /// Threads that encode and send the cache array's entries at high write rates. The default is one
    /// per 5 cores, at most 6.
    pub sender_thread_count: usize,
    /// The writes per second from which the sender threads are used. The default is 30,000.
    ///
    /// 0 uses them always, which shortens each commit but costs a core per thread. Choose it if cores
    /// are free (`journal/sender-threads.md`).
    pub sender_thread_rate: u64,
    /// Whether a write goes to the cache array or to its home.
    pub write_routing: WriteRouting,
    /// Loads every sector in the background and keeps it, so that every update takes one round trip. It is off
    /// because it takes 4.4 KB of memory per written sector, and reads the whole volume after each attach. Turn
    /// it on if updates of cold sectors decide the latency (`journal/hot-sectors.md`).
    pub keep_volume_in_memory: bool,
    /// How often the signer sends to each of [`Addresses::relays`](crate::Addresses::relays). A longer interval
    /// saves packets, and adds half its length to a round trip. `None` ignores the relays. The default is 0.5 ms.
    pub relay_interval: Option<Duration>,
    /// Timers and batching for the cache array. By default only a write quorum gets an entry at once.
    pub cache_writer: WriterConfig,
    /// Timers and batching for each home array.
    pub home_writer: WriterConfig,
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
            cache_thread_cpus: Vec::new(),
            home_thread_cpus: Vec::new(),
            sender_thread_cpus: Vec::new(),
            sender_thread_rate: 30_000,
            write_routing: config.write_routing,
            keep_volume_in_memory: config.keep_volume_in_memory,
            tuning: Tuning::default(),
            relay_interval: Some(Duration::from_micros(500)),
            cache_writer: WriterConfig {
                eager_count: 0,
                max_open_entries: CACHE_OPEN_ENTRY_COUNT,
                spare_policy: SparePolicy::UnlessCongested,
                ..WriterConfig::default()
            },
            home_writer: WriterConfig {
                max_open_entries: 2,
                notice_delay: HOME_NOTICE_DELAY,
                spare_policy: SparePolicy::OnDemand,
                min_spare_delay: HOME_SPARE_DELAY,
                ..WriterConfig::default()
            },
        }
    }
}

impl Options {
    pub(crate) fn validate(&self) -> Result<(), Error> {
        let durations =
            [("attach_timeout", self.attach_timeout), ("operation_timeout", self.operation_timeout)];
        if let Some((name, value)) =
            durations.iter().find(|(_, value)| value.is_zero() || *value > MAX_TIMEOUT)
        {
            let message = format!("{name} is {value:?}, expected more than 0 and at most {MAX_TIMEOUT:?}");
            return Err(Error::InvalidConfiguration(message));
        }
        if let Some(interval) = self.relay_interval.filter(|interval| *interval > MAX_RELAY_INTERVAL) {
            let message = format!("relay_interval is {interval:?}, expected at most {MAX_RELAY_INTERVAL:?}");
            return Err(Error::InvalidConfiguration(message));
        }
        let counts = [
            ("max_open_operations", Some(self.max_open_operations)),
            ("home_thread_count", self.home_thread_count),
        ];
        match counts.iter().find(|(_, value)| *value == Some(0)) {
            Some((name, _)) => Err(Error::InvalidConfiguration(format!("{name} is 0, expected at least 1"))),
            None => Ok(()),
        }
    }

    pub(crate) fn create_volume_config(&self) -> VolumeConfig {
        let defaults = VolumeConfig::default();
        VolumeConfig {
            attach_timeout: self.attach_timeout,
            operation_timeout: self.operation_timeout,
            max_open_operations: self.max_open_operations,
            max_open_writes: self.max_open_operations.max(defaults.max_open_writes),
            read_cache_sectors: self.read_cache_sectors,
            write_routing: self.write_routing,
            keep_volume_in_memory: self.keep_volume_in_memory,
            ..defaults
        }
    }

    pub(crate) fn get_home_thread_count(&self, home_count: usize) -> usize {
        self.home_thread_count.unwrap_or(get_core_count() / CORES_PER_HOME_THREAD).clamp(1, home_count)
    }
}

fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}
