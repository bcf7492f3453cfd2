//! `ramvault status`.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use ramvault_host::{ArrayState, ClusterStatus};

use crate::arguments::ClusterArguments;
use crate::output::write_output;
use crate::status_view::format_status;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// Print every member as JSON; with --watch, one line per refresh
    #[arg(long)]
    json: bool,

    /// Refresh every second until interrupted
    #[arg(long)]
    watch: bool,

    /// List every array, also when there are many healthy ones
    #[arg(long)]
    all: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    loop {
        let status = cluster.get_volume_status()?;
        let has_reader = write_output(format_output(&status, &arguments)?.as_bytes())?;
        if !arguments.watch || !has_reader {
            status.check_releases()?;
            ensure!(status.get_state() == ArrayState::Healthy, "the cluster is {}", status.get_state());
            ensure!(status.is_healthy(), "all members vote, but a host that holds slots does not answer");
            return status.find_deployment_fault().map_or(Ok(()), |fault| Err(anyhow!(fault)));
        }
        std::thread::sleep(WATCH_INTERVAL);
    }
}

fn format_output(status: &ClusterStatus, arguments: &Arguments) -> anyhow::Result<String> {
    Ok(match arguments.json {
        true => serde_json::to_string(status)? + "\n",
        false if arguments.watch && std::io::stdout().is_terminal() => {
            CLEAR_SCREEN.to_owned() + &format_status(status, arguments.all)
        }
        false => format_status(status, arguments.all),
    })
}
