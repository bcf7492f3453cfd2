//! Serves each connection of a listener on its own thread.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::control::Admission;

pub(super) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Half of the control port, so that replayed tickets leave room for callers without one.
const MAX_PROTECTED_CONNECTIONS: usize = 32;

struct AdmissionState {
    /// Cleared by the authentication or by the eviction, whichever comes first.
    is_evictable: AtomicBool,
    ticket_timestamp: OnceLock<u64>,
}

impl Admission for AdmissionState {
    fn record_ticket(&self, timestamp: u64) {
        self.ticket_timestamp.get_or_init(|| timestamp);
    }

    fn admit_peer(&self) -> bool {
        self.is_evictable.swap(false, Ordering::Relaxed)
    }
}

struct Connection {
    peer_ip: IpAddr,
    stream: Weak<TcpStream>,
    state: Arc<AdmissionState>,
    thread: JoinHandle<()>,
}

/// At `limit` connections, a new one replaces one that has not authenticated, or else is closed. `kind` names them
/// in the log. An eviction ends the stream's input, after which `serve_connection` must return without waiting.
pub(super) fn accept_connections(
    listener: &TcpListener,
    (kind, limit): (&str, usize),
    is_stopping: &AtomicBool,
    serve_connection: impl Fn(Arc<TcpStream>, &dyn Admission) + Send + Sync + 'static,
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
            let stream = Arc::new(stream);
            let state =
                Arc::new(AdmissionState { is_evictable: true.into(), ticket_timestamp: OnceLock::new() });
            let serve_connection = Arc::clone(&serve_connection);
            connections.push(Connection {
                peer_ip: peer.ip(),
                stream: Arc::downgrade(&stream),
                state: Arc::clone(&state),
                thread: thread::Builder::new().spawn(move || serve_connection(stream, &*state))?,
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
/// own. It spares the first connection of each of the newest tickets. Returns false if it can end none.
fn evict_connection(connections: &mut Vec<Connection>) -> bool {
    let is_evictable = |index: &usize| connections[*index].state.is_evictable.load(Ordering::Relaxed);
    let mut indexes = Vec::from_iter((0..connections.len()).filter(is_evictable));
    let get_ticket = |&index: &usize| Some((*connections[index].state.ticket_timestamp.get()?, index));
    let tickets = BTreeMap::from_iter(indexes.iter().rev().filter_map(get_ticket));
    let protected_indexes = Vec::from_iter(tickets.into_values().rev().take(MAX_PROTECTED_CONNECTIONS));
    indexes.retain(|index| !protected_indexes.contains(index));
    let peer_ips = Vec::from_iter(indexes.iter().map(|&index| connections[index].peer_ip));
    let count_evictable = |peer_ip| peer_ips.iter().filter(|&&other| other == peer_ip).count();
    indexes.sort_by_cached_key(|&index| Reverse(count_evictable(connections[index].peer_ip)));
    let claim_connection =
        |index: &usize| connections[*index].state.is_evictable.swap(false, Ordering::Relaxed);
    let Some(index) = indexes.into_iter().find(claim_connection) else { return false };
    let connection = connections.remove(index);
    if let Some(stream) = connection.stream.upgrade() {
        // The output stays open, so that the thread can tell the caller.
        let _ = stream.shutdown(Shutdown::Read);
    }
    // This bounds the threads. An unauthenticated one waits only for its stream.
    let _ = connection.thread.join();
    true
}

#[cfg(test)]
mod tests;
