//! `ramvault recover`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use ramvault_host::{ArrayRole, RecoveryPlan, SlotId};

use crate::arguments::ClusterArguments;
use crate::output::{confirm_action, format_count};
use crate::progress::create_step_reporter;
use crate::status_view::{format_lost_sectors, format_summary};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selection").required(true))]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// The array's index in `status`; the cache array is last
    #[arg(long, value_name = "N", group = "selection")]
    array: Option<usize>,

    /// Every array that has too few voters to serve
    #[arg(long, group = "selection")]
    all: bool,

    /// Do not ask. Without a terminal, the command only prints its plan without this
    #[arg(long, short)]
    yes: bool,

    /// Fail if an array does not serve after this long
    #[arg(long, value_name = "N", default_value_t = 600)]
    timeout_seconds: u32,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    let (plan, refusals) = cluster.plan_recovery(arguments.array)?;
    if plan.arrays.is_empty() {
        ensure!(refusals.is_empty(), refusals.join("\n"));
        let subject = arguments.array.map_or("every array".to_owned(), |index| format!("array {index}"));
        println!("nothing to recover: {subject} has enough voters to serve");
        return Ok(());
    }
    refusals.iter().for_each(|refusal| eprintln!("warning: {refusal}"));
    print_plan(&plan);
    if !arguments.yes {
        confirm_action("this cannot be undone")?;
    }
    let timeout = Duration::from_secs(arguments.timeout_seconds.into());
    let status = cluster.recover_arrays(&plan, timeout, &create_step_reporter())?;
    println!("recovered {}; {}", format_count(plan.arrays.len(), "array"), format_summary(&status));
    format_lost_sectors(&status).for_each(|warning| eprintln!("{warning}"));
    let layout = cluster.get_layout();
    if layout.iter_members().any(|(id, member)| plan.targets.get(&id) == Some(&member.host)) {
        println!("slots have moved; give the signer the new addresses.json");
    } else if !plan.targets.is_empty() {
        eprintln!("warning: no slot has moved; run `ramvault move --dead` for each host that is gone");
    }
    ensure!(refusals.is_empty(), "{} could not be recovered", format_count(refusals.len(), "array"));
    Ok(())
}

fn print_plan(plan: &RecoveryPlan) {
    for (index, array) in &plan.arrays {
        let slots = Vec::from_iter(array.dead_members.iter().map(|member| member.slot));
        eprintln!(
            "array {} ({}) keeps {} voters, and gives up the members of slots {slots:?}",
            index - plan.first_array,
            array.role,
            array.voter_count
        );
    }
    let own_arrays = plan.first_array..plan.first_array + plan.array_count;
    let (own_targets, other_targets): (Vec<_>, Vec<_>) =
        plan.targets.iter().partition(|(id, _)| own_arrays.contains(&id.array));
    for (&id, host) in own_targets {
        eprintln!("{} moves to host {host}", SlotId { array: id.array - plan.first_array, ..id });
    }
    if !other_targets.is_empty() {
        eprintln!(
            "their enclaves also take along {} of other volumes",
            format_count(other_targets.len(), "slot")
        );
    }
    let has_role = |role| plan.arrays.values().any(|array| array.role == role);
    if has_role(ArrayRole::Home) {
        eprintln!(
            "A home loses the data of all its sectors, except those that the cache array or a running signer has, so \
             keep the signer running. A lost sector refuses reads until it is written."
        );
    }
    if has_role(ArrayRole::Cache) {
        eprintln!(
            "The cache array loses only the writes of which too few shards remain, and that no running signer has."
        );
    }
    let members = plan.arrays.values().flat_map(|array| &array.dead_members);
    let hosts =
        BTreeSet::from_iter(members.clone().flat_map(|member| &member.possible_hosts).map(String::as_str));
    if !hosts.is_empty() {
        eprintln!(
            "No host saw some of these members exit. Continue only if the machines of {} are off or have rebooted. If \
             they are only cut off, restore the network instead, which loses nothing.",
            Vec::from_iter(hosts).join(", ")
        );
    }
    if !plan.silent_voter_hosts.is_empty() {
        eprintln!(
            "The daemons of {} do not answer, and at least one of their machines runs a remaining voter. Neither stop \
             nor reboot any of them. If one is only cut off, restore the network first.",
            Vec::from_iter(plan.silent_voter_hosts.iter().map(String::as_str)).join(", ")
        );
    }
    let hosts =
        BTreeSet::from_iter(members.flat_map(|member| &member.possible_voter_hosts).map(String::as_str));
    if !hosts.is_empty() {
        eprintln!(
            "A member that this plan gives up may only be paused on {}. Continue only if no enclave there is paused or \
             hung. Start those daemons and run the command again to have that checked.",
            Vec::from_iter(hosts).join(", ")
        );
    }
}
