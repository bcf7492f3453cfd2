//! `ramvault create`.

use ramvault_host::StandbyPolicy;

use super::assign_standbys::StandbyArguments;
use crate::arguments::ClusterArguments;
use crate::volume_arguments::VolumeArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    #[command(flatten)]
    volume: VolumeArguments,

    #[command(flatten)]
    standbys: StandbyArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let standby_policy = arguments.standbys.get_options().apply_to(StandbyPolicy::default());
    arguments.volume.create_volume(&arguments.cluster.get_directory(), standby_policy)
}
