//! `ramvault down`.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use ramvault_host::{Cluster, Deployment, EraseScope, Erasure, LOCAL_HOST_NAME};

use crate::arguments::ClusterArguments;
use crate::lost_volume::check_replaceable_volume;
use crate::output::{confirm_action, format_count};
use crate::volume_key::load_volume_key;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// Do not ask. Without a terminal, only a local cluster is stopped without this
    #[arg(long, short)]
    yes: bool,

    /// Erase even if a signer may be connected, or a migration may be unfinished
    #[arg(long)]
    force: bool,

    /// Erase this volume of the deployment, by its name in `status` [default: the directory's]
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,

    /// Erase every volume of the deployment
    #[arg(long, conflicts_with = "volume", requires = "force")]
    all: bool,

    /// Erase only the volume of FILE, an output of `volume-key`, and only if it has lost its data; or else the
    /// unfinished target of its restore
    #[arg(long = "lost", value_name = "FILE", conflicts_with_all = ["force", "volume", "all"])]
    lost_key_path: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.cluster.get_directory();
    let (deployment_path, shown_path) = (directory.get_deployment_path(), directory.path().display());
    directory.resolve_deployment_directory()?;
    ensure!(
        deployment_path.exists()
            || directory.is_host_running(LOCAL_HOST_NAME)?
            || !directory.find_enclaves(LOCAL_HOST_NAME)?.is_empty(),
        "{shown_path} has no cluster"
    );
    let is_local = !deployment_path.exists() || Deployment::load(&deployment_path)?.local;
    let lost_key =
        arguments.lost_key_path.as_deref().map(load_volume_key).transpose().context("invalid --lost")?;
    let check_lost_volume = || {
        lost_key
            .map_or(Ok(false), |key| check_replaceable_volume(&directory, key))
            .context("nothing was erased")
    };
    let (scope, warning) = match arguments.volume {
        Some(name) => (EraseScope::Volume(name.clone()), format!("this erases all data of volume {name}")),
        None if arguments.all => {
            (EraseScope::AllVolumes, format!("this erases every volume on the hosts of {shown_path}"))
        }
        None => (
            EraseScope::DirectoryVolume,
            format!("stopping the volume in {shown_path} erases all of its data"),
        ),
    };
    if !arguments.yes && (!is_local || std::io::stdin().is_terminal()) {
        check_lost_volume()?;
        confirm_action(&warning)?;
    }
    let _lock = is_local.then(|| directory.lock_local_cluster()).transpose()?;
    // During the question, a restore may have replaced the volume.
    let is_lost = check_lost_volume()?;
    let scope = match scope {
        EraseScope::DirectoryVolume if is_lost => EraseScope::LostVolume,
        scope => scope,
    };
    match Cluster::erase(&directory, &scope, arguments.force || is_lost)? {
        Erasure::Deployment => println!("stopped; the volume is erased"),
        Erasure::Volume { remaining_count } => println!(
            "the volume is erased; the hosts still serve {}, so keep hosts.toml and keys in {}",
            format_count(remaining_count, "volume"),
            directory.resolve_deployment_directory()?.path().display()
        ),
        Erasure::NoVolume => println!("stopped; no volume was found"),
    }
    Ok(())
}
