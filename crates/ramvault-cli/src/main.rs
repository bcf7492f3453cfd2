//! The `ramvault` command.

mod arguments;
mod commands;
mod nbd;
mod output;
mod progress;
mod status_view;
mod volume_arguments;

use std::process::ExitCode;

use clap::Parser;

/// Sector bodies are freed on other threads than allocate them, which makes glibc's allocator lock,
/// trim and fault (journal/throughput.md).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Durable, rollback-proof 4 KiB sectors, stored only in the RAM of enclaves.
#[derive(Parser)]
#[command(name = "ramvault", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match CommandLine::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
