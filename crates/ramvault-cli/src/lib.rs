//! The subcommands of `ramvault`.

// The standard macros panic on a full or closed output, which would stop a command midway.
#![deny(clippy::print_stdout, clippy::print_stderr)]

macro_rules! eprint {
    ($($arguments:tt)*) => {{
        std::io::Write::write_fmt(&mut std::io::stderr(), format_args!($($arguments)*)).ok();
    }};
}

macro_rules! eprintln {
    ($($arguments:tt)*) => { eprint!("{}\n", format_args!($($arguments)*)) };
}

/// For a message about work that is done, which a failure of the command would deny. A result that exists only as
/// output needs `write_output`.
macro_rules! println {
    ($($arguments:tt)*) => {{
        let line = format!("{}\n", format_args!($($arguments)*));
        if let Err(error) = crate::output::write_output(line.as_bytes()) {
            eprint!("warning: {error:#}\n{line}");
        }
    }};
}

mod allocator;
mod arguments;
mod commands;
mod lost_volume;
mod nbd;
mod output;
mod private_socket;
mod progress;
mod retired_releases;
mod sector_listing;
mod standard_streams;
mod standby_readiness;
mod status_view;
mod stop_signal;
mod volume_arguments;
mod volume_key;

use std::process::ExitCode;

pub use allocator::Allocator;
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
