//! `ramvault restart-host`.

use std::time::Duration;

use anyhow::Context;

use crate::arguments::ClusterArguments;
use crate::progress::create_logging_reporter;
use crate::status_view::format_concentration_warning;

const RESTART_TIMEOUT_SECONDS: u32 = 60;
const DRAIN_TIMEOUT_SECONDS: u32 = 1800;

#[derive(clap::Args)]
pub struct Arguments {
    /// The host's name in DIR/hosts.toml
    name: String,

    #[command(flatten)]
    cluster: ClusterArguments,

    /// Leave the daemon running, and wait until its members have left, so that its machine may be rebooted
    #[arg(long)]
    drain: bool,

    /// Let a drained host start its members again without a reboot
    #[arg(long, conflicts_with = "drain")]
    undrain: bool,

    /// Further losses that every array must survive while the host is drained [default: its largest failure domain]
    #[arg(long, value_name = "N", requires = "drain")]
    margin: Option<u8>,

    /// Fail after this long [default: 60, or 1800 with --drain]
    #[arg(long, value_name = "N")]
    timeout_seconds: Option<u32>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (cluster, name) = (arguments.cluster.open()?, &arguments.name);
    let get_timeout = |default| Duration::from_secs(arguments.timeout_seconds.unwrap_or(default).into());
    if arguments.drain {
        cluster.drain_host(
            name,
            arguments.margin,
            get_timeout(DRAIN_TIMEOUT_SECONDS),
            &create_logging_reporter(),
        )?;
        format_concentration_warning(&cluster.get_cached_status()).inspect(|warning| eprintln!("{warning}"));
        // The drain stays, or the volumes of one machine could never all be drained.
        cluster.check_other_occupants(&[&cluster.deployment().get_host(name)?.name]).with_context(|| {
            format!("host {name} stays drained until `--undrain`, but do not reboot it yet")
        })?;
        println!(
            "safe: host {name} is drained until its machine reboots, or until `restart-host {name} --undrain`"
        );
    } else if arguments.undrain {
        cluster.undrain_host(name)?;
        println!("host {name} starts its members again");
    } else {
        cluster.restart_host(name, get_timeout(RESTART_TIMEOUT_SECONDS))?;
        println!("host {name} has restarted");
    }
    Ok(())
}
