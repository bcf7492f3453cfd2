//! `ramvault completions`.

use clap::CommandFactory;

use crate::output::write_output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The shell that will load the script
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    // `generate` panics on a write error, so it writes to memory.
    let mut script = Vec::new();
    let mut command = crate::CommandLine::command();
    clap_complete::generate(arguments.shell, &mut command, "ramvault", &mut script);
    write_output(&script).map(drop)
}
