//! Serves each connection of a listener on its own thread.

use std::cmp::Reverse;
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

pub(super) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct Connection {
    peer_ip: IpAddr,
    stream: Weak<TcpStream>,
    /// Cleared by the authentication or by the eviction, whichever comes first.
    is_evictable: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

/// At `limit` connections, a new one replaces one that has not authenticated, or else is closed. `kind` names them
/// in the log. `serve_connection` calls its second argument once the peer has proved a key. If that returns false,
/// the connection was evicted, and `serve_connection` must return.
pub(super) fn accept_connections(
    listener: &TcpListener,
    (kind, limit): (&str, usize),
    is_stopping: &AtomicBool,
    serve_connection: impl Fn(Arc<TcpStream>, &dyn Fn() -> bool) + Send + Sync + 'static,
) {
    let serve_connection = Arc::new(serve_connection);
    let mut connections = Vec::<Connection>::new();
    while !is_stopping.load(Ordering::Relaxed) {
        let result = listener.accept().and_then(|(stream, peer)| {
            connections.retain(|connection| !connection.thread.is_finished());
            if connections.len() >= limit && !evict_connection(&mut connections) {
                tracing::warn!(%peer, limit, "too many {kind} connections");
                return Ok(());
            }
            let (stream, is_evictable) = (Arc::new(stream), Arc::new(AtomicBool::new(true)));
            let serve_connection = Arc::clone(&serve_connection);
            connections.push(Connection {
                peer_ip: peer.ip(),
                stream: Arc::downgrade(&stream),
                is_evictable: Arc::clone(&is_evictable),
                thread: thread::Builder::new().spawn(move || {
                    serve_connection(stream, &|| is_evictable.swap(false, Ordering::Relaxed))
                })?,
            });
            Ok(())
        });
        if let Err(error) = result
            && !is_stopping.load(Ordering::Relaxed)
        {
            tracing::warn!(%error, "cannot accept a {kind} connection");
            thread::sleep(ACCEPT_RETRY_DELAY);
        }
    }
}

/// Ends the oldest unauthenticated connection of the address that has the most, so that a flood replaces only its
/// own. Returns false if all have authenticated.
fn evict_connection(connections: &mut Vec<Connection>) -> bool {
    let count_evictable = |peer_ip| {
        let is_counted =
            |other: &&Connection| other.peer_ip == peer_ip && other.is_evictable.load(Ordering::Relaxed);
        connections.iter().filter(is_counted).count()
    };
    let mut indexes = Vec::from_iter(0..connections.len());
    indexes.sort_by_cached_key(|&index| Reverse(count_evictable(connections[index].peer_ip)));
    let claim_connection = |index: &usize| connections[*index].is_evictable.swap(false, Ordering::Relaxed);
    let Some(index) = indexes.into_iter().find(claim_connection) else { return false };
    let connection = connections.remove(index);
    if let Some(stream) = connection.stream.upgrade() {
        let _ = stream.shutdown(Shutdown::Both);
    }
    // This bounds the threads. An unauthenticated one waits only for its stream.
    let _ = connection.thread.join();
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_takes_the_busiest_address_first_and_no_authenticated_connection() {
        let create_connection = |(host_number, is_evictable): (u8, bool)| Connection {
            peer_ip: [127, 0, 0, host_number].into(),
            stream: Weak::new(),
            is_evictable: Arc::new(is_evictable.into()),
            thread: thread::spawn(|| {}),
        };
        let mut connections = Vec::from([(2, false), (1, true), (2, true), (2, true)].map(create_connection));
        let ids = Vec::from_iter(connections.iter().map(|connection| connection.thread.thread().id()));
        for index in [2, 1, 3] {
            assert!(evict_connection(&mut connections));
            assert!(connections.iter().all(|connection| connection.thread.thread().id() != ids[index]));
        }
        assert!(!evict_connection(&mut connections));
    }

    /// Open: before it authenticates, only its address identifies an operator
    /// (`journal/bugs/peers-without-a-key-filled-the-control-port.md`).
    #[test]
    #[should_panic(expected = "the operator's handshake was evicted")]
    fn a_handshake_outlasts_a_flood_from_its_own_address() {
        let mut connections = Vec::from_iter((0..64).map(|_| Connection {
            peer_ip: [127, 0, 0, 1].into(),
            stream: Weak::new(),
            is_evictable: Arc::new(true.into()),
            thread: thread::spawn(|| {}),
        }));
        let operator_id = connections[0].thread.thread().id();
        assert!(evict_connection(&mut connections));
        assert_eq!(connections[0].thread.thread().id(), operator_id, "the operator's handshake was evicted");
    }
}
