//! The arguments of `bench`, and their translation into a workload and options.

use std::fs;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::{BoolishValueParser, PossibleValuesParser, TypedValueParser};
use ramvault::{Options, WriteRouting};
use ramvault_harness::load::{Distribution, LoadOptions, OperationKind, Trace, Workload};
use ramvault_host::Layout;

use super::backup::BackupArguments;
use super::fault::FaultArguments;
use super::migration::MigrationArguments;
use crate::arguments::AttachArguments;

const DEFAULT_RATE: u64 = 20_000;
const DEFAULT_DURATION: Duration = Duration::from_secs(10);
const MAX_SECONDS: f64 = 7.0 * 24.0 * 3600.0;

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Arguments {
    #[command(flatten)]
    pub(super) attach: AttachArguments,

    /// Wait until the connected signer has exited, and then take over
    #[arg(long, conflicts_with = "force")]
    pub(super) standby: bool,

    /// The operation to measure; a transfer moves an amount from the selected sector to sector 0
    #[arg(long, default_value = "update", ignore_case = true,
          value_parser = PossibleValuesParser::new(["update", "write", "read", "update-many", "transfer"]).try_map(parse_operation))]
    op: OperationKind,

    /// Operations per second, with Poisson arrivals; 0 is a closed loop [default: 20000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=100_000_000))]
    rate: Option<u64>,

    /// The length of the run [default: 10, or the whole trace]
    #[arg(long, value_name = "N", value_parser = parse_seconds)]
    seconds: Option<Duration>,

    /// Run the same load for this many seconds first, unmeasured, which fills the read cache
    #[arg(long, value_name = "N", value_parser = parse_seconds, conflicts_with = "trace")]
    warm_up: Option<Duration>,

    /// Replay a CSV file with the header time_us,op,sector
    #[arg(long, value_name = "FILE", conflicts_with_all = ["op", "distribution", "sectors", "seed"])]
    trace: Option<PathBuf>,

    /// Print the report as JSON, with a series per second
    #[arg(long)]
    pub(super) json: bool,

    /// After the run, attach again, and read and check every sector from the members
    #[arg(long)]
    pub(super) verify: bool,

    /// Also fill the sectors that another signer has discarded, which erases the record of their deletion
    #[arg(long)]
    pub(super) overwrite_discarded: bool,

    /// Append every call and return to FILE, and check the whole file for linearizability after the run
    #[arg(long, value_name = "FILE")]
    pub(super) history: Option<PathBuf>,

    /// How sectors are selected; hot puts 90% of the operations on a scattered 1% of them
    #[arg(long, default_value = "hot", ignore_case = true,
          value_parser = PossibleValuesParser::new(["hot", "uniform", "sequential"]).try_map(|name| name.parse::<Distribution>()))]
    distribution: Distribution,

    /// Select from the first N sectors only
    #[arg(long, value_name = "N")]
    sectors: Option<NonZero<u64>>,

    /// Seeds the arrival times and sectors [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// Open operations in a closed loop
    #[arg(long, value_name = "N", default_value_t = LoadOptions::DEFAULT_DEPTH, help_heading = "Generator")]
    depth: NonZero<usize>,

    /// Threads that submit operations [default: by rate and core count]
    #[arg(long, value_name = "N", help_heading = "Generator")]
    threads: Option<NonZero<u8>>,

    /// Spin until each start time instead of sleeping; costs a core per thread
    #[arg(long, help_heading = "Generator")]
    busy_wait: bool,

    /// Whether the signer's threads poll while they wait for members [default: by core count]
    #[arg(long, value_name = "BOOL", value_parser = BoolishValueParser::new(), help_heading = "Signer")]
    polling: Option<bool>,

    /// Where writes go
    #[arg(long, value_enum, default_value = "automatic", help_heading = "Signer")]
    write_routing: Routing,

    /// Use a read cache of this size, or none for 0 [default: the whole volume if it fits, or else 1/64 of it and at least 49152; 49152 for --op read]
    #[arg(long, value_name = "N", help_heading = "Signer")]
    read_cache_sectors: Option<usize>,

    /// Load the whole volume into the signer and keep it there, even if it takes over half of the available memory
    #[arg(long, help_heading = "Signer")]
    keep_volume_in_memory: bool,

    #[command(flatten, next_help_heading = "Fault injection")]
    pub(super) fault: FaultArguments,

    #[command(flatten, next_help_heading = "Online migration")]
    pub(super) migration: MigrationArguments,

    #[command(flatten, next_help_heading = "Backups")]
    pub(super) backup: BackupArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Routing {
    Automatic,
    AlwaysCache,
    AlwaysDirect,
}

impl Arguments {
    pub(super) fn create_workload(&self, capacity: u64) -> anyhow::Result<Workload> {
        let Some(path) = &self.trace else {
            let sector_count = self.sectors.map_or(capacity, NonZero::get);
            ensure!(
                sector_count <= capacity,
                "--sectors {sector_count} exceeds the capacity of {capacity} sectors"
            );
            ensure!(
                self.op != OperationKind::Transfer || capacity >= 2,
                "--op transfer needs 2 sectors, but the capacity is {capacity}"
            );
            return Ok(Workload::Synthetic {
                kind: self.op,
                distribution: self.distribution,
                sector_count,
                rate: self.rate.unwrap_or(DEFAULT_RATE),
                duration: self.seconds.unwrap_or(DEFAULT_DURATION),
                seed: self.seed.unwrap_or_else(rand::random),
            });
        };
        let rate = self.rate.unwrap_or(0);
        ensure!(
            rate == 0,
            "--rate {rate} conflicts with the times in --trace; omit it, or pass 0 for a closed loop"
        );
        let bytes = fs::read(path).with_context(|| format!("cannot read the trace {}", path.display()))?;
        let mut trace =
            Trace::parse(&bytes, capacity).with_context(|| format!("invalid trace {}", path.display()))?;
        trace.truncate(self.seconds.unwrap_or(Duration::MAX));
        Ok(Workload::Trace { trace, is_closed_loop: self.rate.is_some() })
    }

    pub(super) fn create_warm_up(&self, workload: &Workload) -> Option<Workload> {
        let mut warm_up = workload.clone();
        let Workload::Synthetic { duration, seed, .. } = &mut warm_up else { return None };
        // With the same seed, the run would find its cold sectors cached.
        (*duration, *seed) = (self.warm_up?, !*seed);
        Some(warm_up)
    }

    pub(super) fn create_volume_options(&self) -> Options {
        let mut options = Options::default();
        options.polling = self.polling.unwrap_or(options.polling);
        options.read_cache_sectors = self.read_cache_sectors.unwrap_or(options.read_cache_sectors);
        // Reads of a volume in memory would measure no member.
        options.keep_volume_if_it_fits = self.read_cache_sectors.is_none() && self.op != OperationKind::Read;
        options.keep_volume_in_memory = self.keep_volume_in_memory;
        options.write_routing = match self.write_routing {
            Routing::Automatic => WriteRouting::Automatic,
            Routing::AlwaysCache => WriteRouting::AlwaysCache,
            Routing::AlwaysDirect => WriteRouting::AlwaysDirect,
        };
        options
    }

    pub(super) fn create_load_options(&self) -> LoadOptions {
        LoadOptions {
            thread_count: self.threads.map(Into::into),
            depth: self.depth,
            timeout: Options::default().operation_timeout,
            busy_wait: self.busy_wait,
        }
    }

    /// Names each setting in which this run differs from a program that uses only the defaults.
    pub(super) fn list_tuning(&self, layout: &Layout) -> Vec<&'static str> {
        let settings = [
            ("--warm-up", self.warm_up.is_some_and(|duration| !duration.is_zero())),
            ("--busy-wait", self.busy_wait),
            ("--polling", self.polling.is_some()),
            ("--write-routing", !matches!(self.write_routing, Routing::Automatic)),
            ("--read-cache-sectors", self.read_cache_sectors.is_some()),
            ("--keep-volume-in-memory", self.keep_volume_in_memory),
            ("up --cache-cpus", layout.iter_members().any(|(_, member)| member.cpu_affinity.is_some())),
            ("up --polling-us", layout.arrays.iter().any(|array| array.polling_us > 0)),
        ];
        settings.into_iter().filter_map(|(name, is_set)| is_set.then_some(name)).collect()
    }
}

/// A trace cannot name `update-many` or `transfer`: its other rows would overwrite the balances.
fn parse_operation(name: String) -> Result<OperationKind, String> {
    match name.to_ascii_lowercase().as_str() {
        "update-many" => Ok(OperationKind::UpdateMany),
        "transfer" => Ok(OperationKind::Transfer),
        _ => name.parse(),
    }
}

pub(super) fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=MAX_SECONDS).contains(seconds));
    seconds
        .map(Duration::from_secs_f64)
        .ok_or(format!("expected a number of seconds from 0 to {MAX_SECONDS}"))
}
