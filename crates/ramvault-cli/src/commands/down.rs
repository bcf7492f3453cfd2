//! `ramvault down`.

use std::io::IsTerminal;

use anyhow::ensure;
use ramvault_host::{Cluster, Deployment, LOCAL_HOST_NAME};

use crate::arguments::ClusterArguments;
use crate::output::confirm_action;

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
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.cluster.get_directory();
    let (deployment_path, shown_path) = (directory.get_deployment_path(), directory.path().display());
    ensure!(
        deployment_path.exists()
            || directory.is_host_running(LOCAL_HOST_NAME)?
            || !directory.find_enclaves(LOCAL_HOST_NAME)?.is_empty(),
        "{shown_path} has no cluster"
    );
    let is_local = !deployment_path.exists() || Deployment::load(&deployment_path)?.local;
    if !arguments.yes && (!is_local || std::io::stdin().is_terminal()) {
        confirm_action(&format!("stopping the cluster in {shown_path} erases all of its data"))?;
    }
    let _lock = is_local.then(|| directory.lock_local_cluster()).transpose()?;
    match Cluster::erase(&directory, arguments.force)? {
        true => println!("stopped; the volume is erased"),
        false => println!("stopped; no volume was found"),
    }
    Ok(())
}
