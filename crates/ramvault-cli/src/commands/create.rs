//! `ramvault create`.

use std::path::PathBuf;

use ramvault_host::StandbyPolicy;

use super::assign_standbys::StandbyArguments;
use crate::arguments::ClusterArguments;
use crate::volume_arguments::VolumeArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// Add the volume to the daemons and enclaves that serve the one in DIR
    #[arg(long, value_name = "DIR")]
    hosts_from: Option<PathBuf>,

    #[command(flatten)]
    volume: VolumeArguments,

    #[command(flatten)]
    standbys: StandbyArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (directory, standbys) = (arguments.cluster.get_directory(), arguments.standbys.get_options());
    match &arguments.hosts_from {
        Some(source_path) => arguments.volume.add_volume(&directory, source_path, standbys),
        None => arguments.volume.create_volume(&directory, standbys.apply_to(StandbyPolicy::default())),
    }
}
