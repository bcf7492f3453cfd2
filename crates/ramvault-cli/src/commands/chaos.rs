//! `ramvault chaos`: seeded faults on real processes under load, with a check of every answer.

use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use ramvault_harness::chaos::{
    BLOCK_SECTORS, ChaosOptions, ChaosReport, FaultKind, LoadPlan, Target, Testbed, run_chaos,
};
use ramvault_harness::fleet::{check_isolation, create_isolated_command, is_isolated};
use ramvault_harness::operations::{OperationsTestbed, StepKind, Topology};
use ramvault_host::{
    ClusterDirectory, LOCAL_HOST_NAME, VolumeOptions, find_enclave_binary, initialize_logging,
};
use ramvault_protocol::MemberConfig;

use crate::arguments::{AttachArguments, ClusterArguments};
use crate::progress::create_progress_bar;

const DEFAULT_SECTOR_COUNT: u64 = 16_384;
/// In the private `/run` of `--operations`, so it ends with the run.
const PRIVATE_DIRECTORY: &str = "/run/chaos";
/// Short, because a round with corrupt shards lasts until the scrub has found them all.
const MIN_SCRUB_PERIOD: Duration = Duration::from_secs(3);
/// Bounds the scrub's load on a large volume.
const MAX_SCRUB_SECTORS_PER_S: u64 = 25_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Decides the workload and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Updates per second; there is one other operation for every 5 updates
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// How long the load runs; the last faults and the final read follow
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u64).range(1..=7 * 86_400))]
    seconds: u64,
    /// The number of home arrays
    #[arg(long, default_value_t = 2, conflicts_with = "existing")]
    arrays: usize,
    /// As in `up` and `create`
    #[arg(long, value_name = "N", conflicts_with = "existing")]
    members_per_enclave: Option<NonZeroUsize>,
    /// The sectors to use [default: 16384, or all with --existing]
    #[arg(long, value_parser = value_parser!(u64).range(BLOCK_SECTORS..))]
    sectors: Option<u64>,
    /// Write every sector before the load starts
    #[arg(long)]
    fill: bool,
    /// The faults to inject [default: all]
    #[arg(long, value_delimiter = ',', ignore_case = true, conflicts_with = "existing")]
    faults: Vec<FaultKind>,
    /// Run the backup loop in every signer, and restore a home from altered backups after every third round
    #[arg(long, conflicts_with_all = ["existing", "operations"])]
    backups: bool,
    /// Run operator commands on 16 simulated hosts under faults, in private namespaces [default: all steps]
    #[arg(long, value_name = "STEP,...", num_args = 0..=1, value_delimiter = ',', ignore_case = true)]
    #[arg(conflicts_with_all = ["existing", "faults"])]
    operations: Option<Vec<StepKind>>,
    /// Use 18 hosts in 6 failure domains, so that an array has 3 members in one
    #[arg(long, requires = "operations")]
    large_domains: bool,
    /// Use 18 hosts in 3 failure domains, with arrays of 10+5
    #[arg(long, requires = "operations", conflicts_with = "large_domains")]
    three_zones: bool,
    /// The cluster's directory, which keeps the logs [default: a temporary one]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Use the running cluster in --dir and inject nothing, to check faults that come from outside
    #[arg(long, requires_all = ["directory", "overwrite"])]
    existing: bool,
    /// Confirm that --existing destroys the volume's data
    #[arg(long, requires = "existing")]
    overwrite: bool,
    /// Attach even if that fences a connected signer
    #[arg(long, requires = "existing")]
    force: bool,
    /// Write the timeline here: an image if the name ends in .svg, otherwise an HTML page
    #[arg(long, value_name = "FILE", default_value = "chaos-report.html")]
    report: PathBuf,
    /// Write every call and return here as JSON lines, about 400 bytes per operation
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    if arguments.operations.is_some() && !is_isolated() {
        check_isolation()?;
        // This process stays, because `unshare` ignores SIGTERM. Its exit ends the namespaces.
        let status =
            create_isolated_command(std::env::current_exe()?).args(std::env::args_os().skip(1)).status()?;
        std::process::exit(status.code().unwrap_or(1));
    }
    let report_path = &arguments.report;
    let describe_failure = || format!("cannot write {}", report_path.display());
    // A path that cannot be written should fail now, not after the run. A failed run keeps an earlier report.
    let is_new_file = !report_path.exists();
    File::options().create(true).append(true).open(report_path).with_context(describe_failure)?;
    if is_new_file {
        std::fs::remove_file(report_path)?;
    }
    let report = match &arguments.operations {
        Some(kinds) => run_operations(&arguments, kinds)?,
        None if arguments.existing => check_existing_cluster(&arguments)?,
        None => run_on_testbed(&arguments)?,
    };

    let is_image = report_path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("svg"));
    let markup = if is_image { report.render_svg() } else { report.render_html() };
    std::fs::write(report_path, markup).with_context(describe_failure)?;
    let text = match arguments.json {
        true => serde_json::to_string(&report)? + "\n",
        false => format!("{report}\ntimeline    {}\n", report_path.display()),
    };
    crate::output::write_output(text.as_bytes())?;
    ensure!(report.violation_count == 0, "the checks failed: violation_count is {}", report.violation_count);
    Ok(())
}

fn check_existing_cluster(arguments: &Arguments) -> Result<ChaosReport> {
    let directory = arguments.directory.clone().context("--existing requires --dir")?;
    let attach_arguments =
        AttachArguments { cluster: ClusterArguments { directory }, force: arguments.force };
    let cluster = attach_arguments.cluster.open()?;
    attach_arguments.check_signer(&cluster)?;
    let sector_count = arguments.sectors.unwrap_or(cluster.get_volume()?.capacity);
    run_with_progress(Target::Existing(&cluster), arguments, sector_count)
}

fn run_operations(arguments: &Arguments, kinds: &[StepKind]) -> Result<ChaosReport> {
    let directory =
        std::path::absolute(arguments.directory.as_deref().unwrap_or(Path::new(PRIVATE_DIRECTORY)))?;
    let is_empty = directory.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "--operations needs an empty directory, and {} is not empty", directory.display());
    let sector_count = arguments.sectors.unwrap_or(DEFAULT_SECTOR_COUNT);
    let mut create_arguments =
        vec![format!("--arrays={}", arguments.arrays), format!("--sectors={sector_count}")];
    create_arguments
        .extend(arguments.members_per_enclave.map(|count| format!("--members-per-enclave={count}")));
    let kinds = if kinds.is_empty() { StepKind::value_variants() } else { kinds };
    let progress_bar = create_progress_bar("starting the hosts", 1);
    let (executable, enclave_path) = (std::env::current_exe()?, find_enclave_binary()?);
    let topology = match (arguments.large_domains, arguments.three_zones) {
        (true, _) => Topology::LARGE_DOMAINS,
        (_, true) => Topology::THREE_ZONES,
        _ => Topology::SMALL_DOMAINS,
    };
    let testbed =
        OperationsTestbed::start(&executable, &enclave_path, &directory, &create_arguments, kinds, topology)?;
    drop(progress_bar);
    run_with_progress(Target::Operations(&testbed), arguments, sector_count)
}

fn run_on_testbed(arguments: &Arguments) -> Result<ChaosReport> {
    let temporary_directory = tempfile::Builder::new().prefix("ramvault-chaos-").tempdir()?;
    let directory = arguments.directory.as_deref().unwrap_or(temporary_directory.path());
    let sector_count = arguments.sectors.unwrap_or(DEFAULT_SECTOR_COUNT);
    let scrub_period = Duration::from_secs(sector_count / MAX_SCRUB_SECTORS_PER_S).max(MIN_SCRUB_PERIOD);
    let options = VolumeOptions {
        array_count: arguments.arrays,
        sector_count,
        members_per_enclave: arguments.members_per_enclave,
        member_config: MemberConfig { scrub_period, ..VolumeOptions::default().member_config },
        ..VolumeOptions::default()
    };
    initialize_logging(Some(&ClusterDirectory::new(directory).get_log_path(LOCAL_HOST_NAME)))?;
    let progress_bar = create_progress_bar("starting the cluster", 1);
    let testbed = Testbed::start(directory, &options, &find_enclave_binary()?, arguments.seed)?;
    drop(progress_bar);

    let mut kinds =
        if arguments.faults.is_empty() { FaultKind::value_variants() } else { &arguments.faults }.to_vec();
    if kinds.contains(&FaultKind::CorruptShards) && !testbed.can_access_memory()? {
        eprintln!("skipping corrupt-shards: enclaves are non-dumpable, so it needs root or CAP_SYS_PTRACE");
        kinds.retain(|&kind| kind != FaultKind::CorruptShards);
    }
    run_with_progress(Target::Testbed(&testbed, &kinds), arguments, options.sector_count)
}

fn run_with_progress(target: Target, arguments: &Arguments, sector_count: u64) -> Result<ChaosReport> {
    let options = ChaosOptions {
        load: LoadPlan {
            seed: arguments.seed,
            rate: arguments.rate,
            duration: Duration::from_secs(arguments.seconds),
        },
        executable: std::env::current_exe()?,
        sector_count,
        fill: arguments.fill || arguments.existing || arguments.operations.is_some(),
        history_path: arguments.history.clone(),
        has_backups: arguments.backups,
    };
    // Exiting at once would leave paused enclaves behind, so a signal first ends the current faults.
    let is_cancelled = Arc::new(AtomicBool::new(false));
    for signal in [signal_hook::consts::SIGINT, signal_hook::consts::SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, is_cancelled.clone())?;
        signal_hook::flag::register(signal, is_cancelled.clone())?;
    }
    let progress_bar: Mutex<ProgressBar> = Mutex::new(create_progress_bar("attaching", 1));
    run_chaos(target, &options, &|phase, position, length| {
        let mut progress_bar = progress_bar.lock();
        if progress_bar.message() != phase {
            progress_bar.finish_and_clear();
            *progress_bar = create_progress_bar(phase, length);
        }
        progress_bar.set_position(position);
        !is_cancelled.load(Ordering::Relaxed)
    })
}
