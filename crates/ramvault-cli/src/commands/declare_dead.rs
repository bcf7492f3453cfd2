//! `ramvault declare-dead`.

use std::time::Duration;

use ramvault_host::SlotId;

use crate::arguments::ClusterArguments;

const JOIN_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// The array's index in `status --json`; the cache array is last
    #[arg(long, value_name = "N")]
    array: usize,

    /// The slots whose members have exited. One that is only cut off loses its shards
    #[arg(long, value_name = "N,...", value_delimiter = ',', required = true)]
    slots: Vec<u8>,
}

pub fn run(Arguments { cluster, array, slots }: Arguments) -> anyhow::Result<()> {
    let slots = std::collections::BTreeSet::from_iter(slots).into_iter().map(|slot| SlotId { array, slot });
    cluster.open()?.declare_dead_members(&Vec::from_iter(slots), JOIN_TIMEOUT)
}
