//! The subcommands of `ramvault`.

/// Replaces the standard macro, whose panic on a full or closed standard error would stop a command midway.
macro_rules! eprintln {
    ($($arguments:tt)*) => {{
        std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($arguments)*))).ok();
    }};
}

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
