//! The storage enclave. Its measurement covers only trusted code: it takes no options, and reads
//! everything from the control socket on its standard input.

use std::alloc::System;
use std::io;
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::ExitCode;

use ramvault_protocol::{MIN_PROTOCOL_VERSION, PROTOCOL_VERSION};
use zeroizing_alloc::ZeroAlloc;

/// Freed memory may have held shards of deleted keys, or session keys.
#[global_allocator]
static ALLOCATOR: ZeroAlloc<System> = ZeroAlloc(System);

fn main() -> ExitCode {
    let answer = match std::env::args_os().nth(1).as_ref().and_then(|argument| argument.to_str()) {
        Some("--version") => Some(format!("ramvault-enclave {}", env!("CARGO_PKG_VERSION"))),
        Some("--protocol-versions") => Some(format!("{MIN_PROTOCOL_VERSION} {PROTOCOL_VERSION}")),
        _ => None,
    };
    if let Some(answer) = answer {
        return writeln!(std::io::stdout(), "{answer}").map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
    }
    // Reporting a failed log write would panic, and so erase the enclave.
    tracing_subscriber::fmt()
        .with_writer(|| ramvault_enclave::LossyLog)
        .with_ansi(false)
        .log_internal_errors(false)
        .init();
    match run_process() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            tracing::error!("{error}");
            ExitCode::FAILURE
        }
    }
}

fn run_process() -> io::Result<()> {
    // SAFETY: Ignoring a signal runs no code.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
    // True because of `ALLOCATOR`.
    ramvault_enclave::rely_on_zeroing_allocator();
    ramvault_enclave::disable_core_dumps()?;
    let control_socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    if control_socket.local_addr().is_err() {
        return Err(io::Error::other(
            "standard input is not a Unix socket: `ramvault up` and `ramvault host` start this program",
        ));
    }
    ramvault_enclave::run_enclave(control_socket)
}
