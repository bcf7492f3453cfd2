//! `ramvault move`.

use ramvault_host::{MoveOptions, PlannedMove};

use crate::arguments::{ClusterArguments, ReplacementArguments};
use crate::output::{format_count, write_output};
use crate::progress::create_step_reporter;
use crate::status_view::{format_concentration_warning, format_standby_warning};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// The host that gives up all its slots, and gets none from later commands
    #[arg(long, value_name = "HOST")]
    from: String,

    /// The hosts that may take them [default: every reachable host that is not retired]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    to: Vec<String>,

    /// The host is unreachable: replace all its members at once, not one per array at a time
    #[arg(long)]
    dead: bool,

    /// Accept that an array survives fewer host failures than the targets would permit with enough memory
    #[arg(long)]
    allow_concentration: bool,

    /// Print the moves, and change nothing
    #[arg(long)]
    dry_run: bool,

    #[command(flatten)]
    replacement: ReplacementArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.open()?;
    let timeout = arguments.replacement.get_timeout();
    let options = MoveOptions {
        source: arguments.from,
        targets: arguments.to,
        is_dead: arguments.dead,
        allows_concentration: arguments.allow_concentration,
        margin: arguments.replacement.margin,
        timeout,
    };
    if arguments.dry_run {
        return print_plan(&cluster.plan_move(&options)?);
    }
    let moved_count = cluster.move_slots(&options, &create_step_reporter())?;
    println!("moved {}; host {} holds none", format_count(moved_count, "slot"), options.source);
    let status = cluster.get_cached_status();
    let warnings = format_concentration_warning(&status).into_iter().chain(format_standby_warning(&status));
    warnings.for_each(|warning| eprintln!("{warning}"));
    Ok(())
}

pub(super) fn format_totals(moves: &[PlannedMove]) -> String {
    format!(
        "{} in {}, with up to {} MiB",
        format_count(moves.iter().map(|planned| planned.slots.len()).sum(), "slot"),
        format_count(moves.len(), "enclave"),
        moves.iter().map(|planned| planned.table_bytes).sum::<u64>().div_ceil(1 << 20)
    )
}

pub(super) fn print_plan(moves: &[PlannedMove]) -> anyhow::Result<()> {
    let format_move = |PlannedMove { slots, source, target, .. }: &PlannedMove| {
        let arrays = Vec::from_iter(slots.iter().map(|id| id.array));
        format!("{source} -> {target}: slot {} of arrays {arrays:?}\n", slots[0].slot)
    };
    let lines = String::from_iter(moves.iter().map(format_move));
    write_output(format!("{lines}would move {}\n", format_totals(moves)).as_bytes()).map(drop)
}
