//! The `ramvault` command.

fn main() -> std::process::ExitCode {
    ramvault_cli::run_command_line()
}
