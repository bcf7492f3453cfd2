//! `ramvault rebalance`.

use std::num::NonZeroUsize;

use ramvault_host::RebalanceOptions;

use super::move_slots::{format_totals, print_plan};
use crate::arguments::{ClusterArguments, ReplacementArguments};
use crate::progress::create_step_reporter;
use crate::status_view::{format_concentration_warning, format_retired_hosts, format_standby_warning};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// Move at most N members of an enclave together, and lift the limit of 3 enclaves per host, so that a few added
    /// hosts get their share [default: divide a placement group only for a whole further set of hosts]
    #[arg(long, value_name = "N")]
    members_per_enclave: Option<NonZeroUsize>,

    /// Print the moves, and change nothing
    #[arg(long)]
    dry_run: bool,

    #[command(flatten)]
    replacement: ReplacementArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    let options = RebalanceOptions {
        members_per_enclave: arguments.members_per_enclave,
        margin: arguments.replacement.margin,
        timeout: arguments.replacement.get_timeout(),
    };
    if arguments.dry_run {
        return print_plan(&cluster.plan_rebalance(&options)?);
    }
    let moves = cluster.rebalance_hosts(&options, &create_step_reporter())?;
    let advice = if moves.is_empty() { "" } else { "; give the signer the new addresses.json" };
    println!("moved {}{advice}", format_totals(&moves));
    let status = cluster.get_cached_status();
    format_retired_hosts(&status)
        .into_iter()
        .chain(format_concentration_warning(&status))
        .chain(format_standby_warning(&status))
        .for_each(|line| eprintln!("{line}"));
    Ok(())
}
