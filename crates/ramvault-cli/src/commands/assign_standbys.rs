//! `ramvault assign-standbys`, and the options that it shares with `create`.

use clap::value_parser;
use ramvault_host::{StandbyOptions, StandbyPolicy};

use crate::arguments::ClusterArguments;
use crate::status_view::print_standbys;

#[derive(clap::Args)]
pub struct StandbyArguments {
    /// Free standbys per array, as far as the hosts have room; 0 turns healing off [default: 6, or the volume's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(..=i64::from(StandbyPolicy::MAX_COUNT)))]
    standbys: Option<u8>,

    /// Seconds for which a host is silent before standbys take its slots [default: 30, or the volume's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(StandbyPolicy::MAX_GRACE_SECONDS)))]
    grace_seconds: Option<u32>,
}

impl StandbyArguments {
    pub fn get_options(&self) -> StandbyOptions {
        StandbyOptions { count: self.standbys, grace_seconds: self.grace_seconds }
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    #[command(flatten)]
    standbys: StandbyArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    cluster.assign_standbys(arguments.standbys.get_options())?;
    print_standbys(&cluster.get_status());
    Ok(())
}
