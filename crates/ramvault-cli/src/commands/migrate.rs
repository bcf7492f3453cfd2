//! `ramvault migrate`.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, BufWriter, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use indicatif::HumanCount;
use ramvault::{MigrationError, MigrationReport, MigrationSpec, MigrationStep, migrate_volume};

use crate::arguments::{AttachArguments, ClusterArguments};
use crate::output::write_output;
use crate::progress::create_step_reporter;

/// The file in the target's directory that lists the sectors that stopped the last migration.
const SECTOR_LIST_NAME: &str = "uncopied-sectors.txt";

/// A large volume has thousands of sessions to open, and no caller waits for this attach.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(20);

/// The last request of a command that was just killed can outdate a probe.
const MAX_ATTEMPTS: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    source: AttachArguments,

    /// The cluster directory of an empty volume with at least as many sectors
    #[arg(long = "to", value_name = "NEW")]
    target_directory: PathBuf,

    /// Give up the sectors in FILE, one index per line: they become discarded sectors
    #[arg(long = "discard-sectors", value_name = "FILE")]
    discard_list_path: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let target_arguments = AttachArguments {
        cluster: ClusterArguments { directory: arguments.target_directory.clone() },
        force: arguments.source.force,
    };
    let (source, target) = (arguments.source.cluster.open()?, target_arguments.cluster.open()?);
    let (source_credential, target_credential) = (source.load_credential()?, target.load_credential()?);
    let discarded_sectors = arguments.discard_list_path.as_deref().map(load_sector_list).transpose()?;
    let (discarded_sectors, report_progress) =
        (discarded_sectors.unwrap_or_default(), create_progress_reporter());
    let mut attempt_count = 0;
    let result = loop {
        arguments.source.check_signer(&source).context("cannot attach the source")?;
        target_arguments.check_signer(&target).context("cannot attach the target")?;
        attempt_count += 1;
        match migrate_volume(&MigrationSpec {
            source: (&source_credential, &source.get_addresses()),
            target: (&target_credential, &target.get_addresses()),
            discarded_sectors: discarded_sectors.clone(),
            attach_timeout: ATTACH_TIMEOUT,
            report_progress: &report_progress,
        }) {
            Err(MigrationError::OutdatedProbe { .. }) if attempt_count < MAX_ATTEMPTS => {}
            result => break result,
        }
    };
    let report = result.map_err(|error| explain_error(&error, &arguments.target_directory))?;
    source
        .record_finished_migration()
        .context("the migration has succeeded, but `down` will need --force")?;
    write_output(format_report(&report, &arguments).as_bytes()).map(drop)
}

/// Without a terminal, it prints one line per step.
fn create_progress_reporter() -> impl Fn(MigrationStep, u64, u64) {
    let (update_bar, last_step) = (create_step_reporter(), std::cell::Cell::new(None));
    move |step, completed_count, total_count| {
        if last_step.replace(Some(step)) != Some(step) && !std::io::stderr().is_terminal() {
            // A closed pipe must not stop the migration.
            writeln!(std::io::stderr(), "{step}").ok();
        }
        update_bar(&step.to_string(), completed_count, total_count);
    }
}

fn load_sector_list(path: &Path) -> anyhow::Result<BTreeSet<u64>> {
    let load_sectors = || -> anyhow::Result<_> {
        let mut sectors = BTreeSet::new();
        for (line_number, line) in (1..).zip(BufReader::new(std::fs::File::open(path)?).lines()) {
            let line = line?;
            if !line.trim().is_empty() {
                let sector = line.trim().parse();
                sectors.insert(sector.with_context(|| format!("line {line_number} is not a sector index"))?);
            }
        }
        Ok(sectors)
    };
    load_sectors().with_context(|| format!("cannot read {}", path.display()))
}

fn save_sector_list(path: &Path, sectors: &[u64]) -> std::io::Result<()> {
    let mut file = BufWriter::new(std::fs::File::create(path)?);
    sectors.iter().try_for_each(|sector| writeln!(file, "{sector}"))?;
    file.flush()
}

fn explain_error(error: &MigrationError, target_directory: &Path) -> anyhow::Error {
    match error {
        MigrationError::UnreadableSectors { sectors, .. } | MigrationError::DifferentSectors { sectors } => {
            let path = target_directory.join(SECTOR_LIST_NAME);
            match save_sector_list(&path, sectors) {
                Ok(()) => anyhow!(
                    "{error}\n{} lists them. Repair them and run the command again, or give them up with \
                     --discard-sectors",
                    path.display()
                ),
                Err(cause) => anyhow!("{error}\ncannot list them in {}: {cause}", path.display()),
            }
        }
        MigrationError::OutdatedProbe { .. } | MigrationError::Interrupted { .. } => {
            anyhow!("{error}\nRun the same command again to continue")
        }
        _ => anyhow!("{error}"),
    }
}

fn format_report(report: &MigrationReport, arguments: &Arguments) -> String {
    let summary = match report.was_complete {
        true => "An earlier migration had copied every sector.".to_owned(),
        false => format!(
            "Verified {} written, {} discarded and {} never written sectors; this run copied {}.",
            HumanCount(report.written_count),
            HumanCount(report.discarded_count),
            HumanCount(report.unwritten_count),
            HumanCount(report.copied_count),
        ),
    };
    format!(
        "{summary}\nThe volume of {} is retired. Give the signer the credential and addresses.json of {}.\n",
        arguments.source.cluster.directory.display(),
        arguments.target_directory.display(),
    )
}
