//! The signals that stop a server.

use tokio::signal::unix::{SignalKind, signal};

/// Handles SIGINT and SIGTERM from now on. The future ends at the first.
pub fn watch_stop_signals() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
