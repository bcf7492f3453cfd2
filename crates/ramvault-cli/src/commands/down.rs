//! `ramvault down`.

use std::io::IsTerminal;

use anyhow::ensure;
use ramvault_host::{Cluster, Deployment};

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// Do not ask. Without a terminal, only a local cluster is stopped without this
    #[arg(long, short)]
    yes: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.cluster.get_directory();
    let (deployment_path, shown_path) = (directory.get_deployment_path(), directory.path().display());
    ensure!(deployment_path.exists(), "{shown_path} has no cluster");
    if !arguments.yes && std::io::stdin().is_terminal() {
        eprint!("Stopping the cluster in {shown_path} erases all of its data. Continue? [y/N] ");
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(
            ["y", "yes"].contains(&answer.trim().to_lowercase().as_str()),
            "cancelled; nothing has changed"
        );
    } else if !arguments.yes {
        let is_local = Deployment::load(&deployment_path)?.local;
        ensure!(
            is_local,
            "stopping the deployment in {shown_path} erases all of its data; pass --yes to confirm"
        );
    }
    Cluster::erase(&directory)?;
    println!("stopped; the volume is erased");
    Ok(())
}
