//! `ramvault move`.

use std::time::Duration;

use ramvault_host::MoveOptions;

use crate::arguments::ClusterArguments;
use crate::output::format_count;
use crate::progress::create_step_reporter;
use crate::status_view::format_standby_warning;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// The host that gives up all its slots
    #[arg(long, value_name = "HOST")]
    from: String,

    /// The hosts that may take them [default: every reachable host]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    to: Vec<String>,

    /// The host is unreachable: replace all its members at once, not one per array at a time
    #[arg(long)]
    dead: bool,

    /// Further losses that every array must survive while a member is out [default: its largest failure domain]
    #[arg(long, value_name = "N")]
    margin: Option<u8>,

    /// Stop if no member can be replaced for this long
    #[arg(long, value_name = "N", default_value_t = 1800)]
    timeout_seconds: u32,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    let timeout = Duration::from_secs(arguments.timeout_seconds.into());
    let options = MoveOptions {
        source: arguments.from,
        targets: arguments.to,
        is_dead: arguments.dead,
        margin: arguments.margin,
        timeout,
    };
    let moved_count = cluster.move_slots(&options, &create_step_reporter())?;
    println!("moved {}; host {} holds none", format_count(moved_count, "slot"), options.source);
    format_standby_warning(&cluster.get_status()).inspect(|warning| eprintln!("{warning}"));
    Ok(())
}
