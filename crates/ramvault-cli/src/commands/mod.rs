//! One module per command, each with `Arguments` and `run`.

mod completions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. An error is printed to standard error and exits with status 1.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
