//! The subcommands of `ramvault`.

mod arguments;
mod commands;
mod nbd;
mod output;
mod progress;
mod status_view;
mod volume_arguments;

use std::process::ExitCode;

use clap::Parser;

/// Durable, rollback-proof 4 KiB sectors, stored only in the RAM of enclaves.
#[derive(Parser)]
#[command(name = "ramvault", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

/// Runs the subcommand that the process's arguments name.
pub fn run_command_line() -> ExitCode {
    let result = CommandLine::parse().command.run();
    ramvault_host::close_log();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
