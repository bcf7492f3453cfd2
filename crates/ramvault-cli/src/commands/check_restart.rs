//! `ramvault check-restart`.

use anyhow::{Context, ensure};
use ramvault_host::{Cluster, ClusterStatus};

use crate::arguments::ClusterArguments;
use crate::output::format_count;

#[derive(clap::Args)]
pub struct Arguments {
    /// The hosts that would restart together
    #[arg(value_name = "HOST", required = true)]
    hosts: Vec<String>,

    #[command(flatten)]
    cluster: ClusterArguments,

    /// Further losses that every affected array must survive during the restart
    #[arg(long, value_name = "N", default_value_t = 1)]
    margin: u8,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    let get_name = |name: &String| Ok(cluster.deployment().get_host(name)?.name.as_str());
    let names = arguments.hosts.iter().map(get_name).collect::<anyhow::Result<Vec<_>>>()?;
    let status = cluster.get_status();
    let reason = check_margin(&cluster, &status, &names, arguments.margin)?;
    cluster.check_other_occupants(&names).context("unsafe")?;
    println!("safe: {reason}");
    Ok(())
}

/// Returns why the hosts in `names` can restart with `margin`.
fn check_margin(
    cluster: &Cluster,
    status: &ClusterStatus,
    names: &[&str],
    margin: u8,
) -> anyhow::Result<String> {
    let is_restarted = |host: &str| names.contains(&host);
    cluster.check_member_hosts(status).context("unsafe")?;
    let affected = status
        .arrays
        .iter()
        .enumerate()
        .filter(|(_, array)| !array.slot_hosts.list_slots(is_restarted).is_empty());
    let weakest = affected.map(|(index, array)| (array.get_tolerance_without(is_restarted), index)).min();
    let Some((tolerance, index)) = weakest else {
        return Ok("no enclave would restart".to_owned());
    };
    let remaining_count = usize::try_from(tolerance).ok().with_context(|| {
        format!("unsafe: array {index} would have too few voters, and could lose its data")
    })?;
    let remaining = format_count(remaining_count, "more member");
    ensure!(
        remaining_count >= margin.into(),
        "unsafe: array {index} could lose {remaining} during the restart, and --margin is {margin}"
    );
    Ok(format!("every array could lose {remaining} during the restart"))
}
