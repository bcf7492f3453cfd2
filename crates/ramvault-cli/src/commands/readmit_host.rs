//! `ramvault readmit-host`.

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The hosts that `move` has retired
    #[arg(value_name = "HOST", required = true)]
    hosts: Vec<String>,

    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run(Arguments { hosts, cluster }: Arguments) -> anyhow::Result<()> {
    for (name, was_retired) in hosts.iter().zip(cluster.open()?.readmit_hosts(&hosts)?) {
        match was_retired {
            true => println!("host {name} is readmitted; `ramvault rebalance` gives it members and standbys"),
            false => println!("host {name} is not retired"),
        }
    }
    Ok(())
}
