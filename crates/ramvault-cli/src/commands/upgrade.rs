//! `ramvault upgrade`.

use std::path::PathBuf;

use ramvault_host::{Build, UpgradeOptions};

use crate::arguments::{ClusterArguments, ReplacementArguments};
use crate::output::format_count;
use crate::progress::create_step_reporter;

#[derive(clap::Args)]
pub struct Arguments {
    /// The new enclave binary, with its signature in BINARY.sig
    binary: PathBuf,

    #[command(flatten)]
    cluster: ClusterArguments,

    /// Keep admitting older releases, so that the upgrade can be reverted
    #[arg(long)]
    keep_min_release: bool,

    #[command(flatten)]
    replacement: ReplacementArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (cluster, build) = (arguments.cluster.open()?, Build::load(&arguments.binary)?);
    let timeout = arguments.replacement.get_timeout();
    let options = UpgradeOptions {
        keep_min_release: arguments.keep_min_release,
        margin: arguments.replacement.margin,
        timeout,
    };
    let replaced_count = cluster.upgrade(&build, &options, &create_step_reporter())?;
    let status = cluster.get_status();
    let stopped: Vec<_> = status
        .iter_members()
        .filter_map(|member| Some((member, member.stop_first_cause.as_ref()?)))
        .collect();
    if let Some((member, cause)) = stopped.first().filter(|_| replaced_count > 0) {
        eprintln!(
            "note: {} stopped before the successor had filled, such as {} on host {}: {cause}",
            format_count(stopped.len(), "member"),
            member.get_id(),
            member.host
        );
    }
    let older_releases =
        if options.keep_min_release { "min_release is unchanged" } else { "older releases are retired" };
    let release = build.certificate().release;
    println!(
        "replaced {}; all run release {release}, and {older_releases}",
        format_count(replaced_count, "member")
    );
    Ok(())
}
