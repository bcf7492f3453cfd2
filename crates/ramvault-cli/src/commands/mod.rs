//! One module per command, each with `Arguments` and `run`.

mod completions;
mod simulate;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the protocol under a seeded, simulated hostile host
    Simulate(simulate::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. An error is printed to standard error and exits with status 1.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Simulate(arguments) => simulate::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
