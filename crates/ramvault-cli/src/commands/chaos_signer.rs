//! The hidden command that `ramvault chaos` starts as a signer, so that it can kill and pause it.

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    ramvault_harness::chaos::run_signer(cluster.load_credential()?, cluster.get_addresses())
}
