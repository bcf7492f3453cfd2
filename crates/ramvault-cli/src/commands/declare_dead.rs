//! `ramvault declare-dead`.

use std::time::Duration;

use ramvault_host::{ArrayState, SlotId};

use crate::arguments::ClusterArguments;
use crate::output::{confirm_action, format_count};

const JOIN_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// The array's index in `status --json`; the cache array is last
    #[arg(long, value_name = "N", required_unless_present = "hosts")]
    array: Option<usize>,

    /// The slots whose members have exited. One that is only cut off loses its shards
    #[arg(long, value_name = "N,...", value_delimiter = ',', required_unless_present = "hosts")]
    slots: Vec<u8>,

    /// Instead, the hosts whose machines are gone for good. They are retired, and the others decide the layout
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', conflicts_with_all = ["array", "slots"])]
    hosts: Vec<String>,

    /// Do not ask for the confirmation of --hosts
    #[arg(long, short)]
    yes: bool,
}

pub fn run(Arguments { cluster, array, slots, hosts, yes }: Arguments) -> anyhow::Result<()> {
    let cluster = cluster.open()?;
    let Some(array) = array else {
        if !yes {
            confirm_action(
                "if these machines are only cut off, this undoes any change of the layout that only they know",
            )?;
        }
        cluster.declare_dead_hosts(&hosts)?;
        println!("declared {} dead; run the command that failed again", format_count(hosts.len(), "host"));
        return Ok(());
    };
    let slots = std::collections::BTreeSet::from_iter(slots).into_iter().map(|slot| SlotId { array, slot });
    cluster.declare_dead_members(&Vec::from_iter(slots), JOIN_TIMEOUT)?;
    let status = cluster.get_volume_status()?;
    if status.arrays.get(array).is_some_and(|status| status.state == ArrayState::Unavailable) {
        eprintln!(
            "warning: the members are declared dead, but array {array} stays `unavailable` while a host does not \
             answer, because that host could run their successors"
        );
    }
    Ok(())
}
