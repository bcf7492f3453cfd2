//! `ramvault create`.

use crate::arguments::ClusterArguments;
use crate::volume_arguments::VolumeArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    #[command(flatten)]
    volume: VolumeArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.volume.create_volume(&arguments.cluster.get_directory())
}
