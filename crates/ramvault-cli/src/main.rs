//! The `ramvault` command.

#[global_allocator]
static ALLOCATOR: ramvault_cli::Allocator = ramvault_cli::Allocator;

fn main() -> std::process::ExitCode {
    ramvault_cli::run_command_line()
}
