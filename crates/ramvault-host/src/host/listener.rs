//! Serves each connection of a listener on its own thread.

use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

pub(super) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Beyond `limit` connections, new ones are closed at once. `kind` names them in the log.
pub(super) fn accept_connections(
    listener: &TcpListener,
    (kind, limit): (&str, usize),
    is_stopping: &AtomicBool,
    serve_connection: impl Fn(TcpStream) + Send + Sync + 'static,
) {
    // Each connection's thread holds a clone, so the reference count is the number of connections.
    let serve_connection = Arc::new(serve_connection);
    while !is_stopping.load(Ordering::Relaxed) {
        let result = listener.accept().and_then(|(stream, peer)| {
            if Arc::strong_count(&serve_connection) > limit {
                tracing::warn!(%peer, limit, "too many {kind} connections");
                return Ok(());
            }
            let serve_connection = Arc::clone(&serve_connection);
            thread::Builder::new().spawn(move || serve_connection(stream)).map(drop)
        });
        if let Err(error) = result
            && !is_stopping.load(Ordering::Relaxed)
        {
            tracing::warn!(%error, "cannot accept a {kind} connection");
            thread::sleep(ACCEPT_RETRY_DELAY);
        }
    }
}
