//! `ramvault trust-host`.

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The hosts that were reinstalled
    #[arg(value_name = "HOST", required = true)]
    hosts: Vec<String>,

    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run(Arguments { hosts, cluster }: Arguments) -> anyhow::Result<()> {
    for (name, fingerprint) in hosts.iter().zip(cluster.open()?.trust_hosts(&hosts)?) {
        match fingerprint {
            Some(fingerprint) => {
                println!("host {name} has the key {fingerprint}; its log shows the same `host_key`")
            }
            None => println!("the layout lists no key for host {name}, so any host may answer in its name"),
        }
    }
    Ok(())
}
