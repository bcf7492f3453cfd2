//! `ramvault check-restart`.

use std::time::Duration;

use anyhow::{Context, ensure};
use ramvault_host::{Cluster, ClusterStatus};

use crate::arguments::ClusterArguments;
use crate::output::format_count;

/// How long a signer gets to open or close its sessions.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The hosts that would restart together
    #[arg(value_name = "HOST", required = true)]
    hosts: Vec<String>,

    #[command(flatten)]
    cluster: ClusterArguments,

    /// Further losses that every affected array must survive during the restart [default: its largest
    /// failure domain]
    #[arg(long, value_name = "N")]
    margin: Option<u8>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    let get_name = |name: &String| Ok(cluster.deployment().get_host(name)?.name.as_str());
    let names = arguments.hosts.iter().map(get_name).collect::<anyhow::Result<Vec<_>>>()?;
    let reason = ClusterStatus::check_with_settled_sessions(
        SESSION_TIMEOUT,
        || cluster.get_status(),
        |status| check_margin(&cluster, status, &names, arguments.margin),
    )?;
    cluster.check_other_occupants(&names).context("unsafe")?;
    println!("safe: {reason}");
    Ok(())
}

/// Returns why the hosts in `names` can restart.
fn check_margin(
    cluster: &Cluster,
    status: &ClusterStatus,
    names: &[&str],
    explicit_margin: Option<u8>,
) -> anyhow::Result<String> {
    let is_restarted = |host: &str| names.contains(&host);
    cluster.check_member_hosts(status).context("unsafe")?;
    let affected = status
        .arrays
        .iter()
        .enumerate()
        .filter(|(_, array)| !array.slot_hosts.list_slots(is_restarted).is_empty());
    let tolerances =
        Vec::from_iter(affected.map(|(index, array)| (array.get_tolerance_without(is_restarted), index)));
    let Some(&(tolerance, index)) = tolerances.iter().min() else {
        return Ok("no enclave would restart".to_owned());
    };
    let remaining_count = usize::try_from(tolerance).ok().with_context(|| {
        format!("unsafe: array {index} would have too few voters, and could lose its data")
    })?;
    let remaining = format_count(remaining_count, "more member");
    let margin = explicit_margin.unwrap_or(1);
    ensure!(
        remaining_count >= margin.into(),
        "unsafe: array {index} could lose {remaining} during the restart, and --margin is {margin}"
    );
    let reason = format!("every array could lose {remaining} during the restart");
    let domain_risk = tolerances.iter().find_map(|&(tolerance, index)| {
        let (domain, count) = cluster.find_largest_remaining_domain(status, index, names)?;
        (tolerance < count.into())
            .then(|| format!("array {index} could not lose the {count} in failure domain {domain}"))
    });
    let Some(risk) = domain_risk else { return Ok(reason) };
    let advice = match cluster.is_zonal() {
        true => "run `ramvault restart-host --drain`, which moves the slots first, or ",
        false => "",
    };
    ensure!(
        explicit_margin.is_some(),
        "unsafe: during the restart, {risk}; {advice}pass --margin {remaining_count} to accept that risk"
    );
    Ok(format!("{reason}, but {risk}"))
}
