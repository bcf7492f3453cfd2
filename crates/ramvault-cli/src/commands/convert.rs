//! `ramvault convert`.

use std::num::NonZeroUsize;

use ramvault_host::ConversionOptions;

use crate::arguments::{ClusterArguments, ReplacementArguments};
use crate::output::format_count;
use crate::progress::create_step_reporter;
use crate::status_view::format_standby_warning;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// Most members in one enclave [default: as many as fit, in at most 3 enclaves per host]
    #[arg(long, value_name = "N")]
    members_per_enclave: Option<NonZeroUsize>,

    #[command(flatten)]
    replacement: ReplacementArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    let options = ConversionOptions {
        members_per_enclave: arguments.members_per_enclave,
        margin: arguments.replacement.margin,
        timeout: arguments.replacement.get_timeout(),
    };
    let moved_count = cluster.convert_volume(&options, &create_step_reporter())?;
    println!(
        "moved {}; the volume has {}. Give every signer the new {}",
        format_count(moved_count, "member"),
        format_count(cluster.get_layout().list_enclaves().len(), "enclave"),
        cluster.directory().get_addresses_path().display()
    );
    format_standby_warning(&cluster.get_status()).inspect(|warning| eprintln!("{warning}"));
    Ok(())
}
