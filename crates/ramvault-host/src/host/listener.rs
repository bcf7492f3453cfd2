//! Serves each connection of a listener on its own thread.

mod queue;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};

use self::queue::{ConnectionQueue, MAX_BATCH_SIZE};
use crate::control::Admission;

pub(super) const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Half of the control port, so that replayed tickets leave room for callers without one.
const MAX_PROTECTED_CONNECTIONS: usize = 32;
/// The threads beyond the limit, whose connections were evicted. They wait for nothing, and so exit soon.
const MAX_EVICTED_THREADS: usize = 8;
const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How late a connection that sends nothing can be closed.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Every host of the largest deployment may connect at once.
const MAX_QUEUE_CAPACITY: u64 = 2048;
/// Queued connections take at most 1 / this of the limit on open files.
const QUEUE_DESCRIPTOR_DIVISOR: u64 = 16;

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
    let (mut connections, mut evicted_threads) = (Vec::<Connection>::new(), Vec::<JoinHandle<()>>::new());
    // It waits for no thread, so that the kernel's queue keeps draining. Returns the time that the next call may wait.
    let mut start_next_thread = |queue: &mut ConnectionQueue| -> io::Result<Duration> {
        evicted_threads.retain(|thread| !thread.is_finished());
        if evicted_threads.len() >= MAX_EVICTED_THREADS {
            return Ok(EVICTION_POLL_INTERVAL);
        }
        let Some((stream, peer_ip)) = queue.pop_connection() else { return Ok(IDLE_POLL_INTERVAL) };
        connections.retain(|connection| !connection.thread.is_finished());
        if connections.len() >= limit {
            let Some(thread) = evict_connection(&mut connections) else {
                tracing::warn!(peer = %peer_ip, limit, "too many {kind} connections");
                return Ok(Duration::ZERO);
            };
            evicted_threads.push(thread);
        }
        let stream = Arc::new(stream);
        let state = Arc::new(AdmissionState { is_evictable: true.into(), ticket_timestamp: OnceLock::new() });
        let serve_connection = Arc::clone(&serve_connection);
        connections.push(Connection {
            peer_ip,
            stream: Arc::downgrade(&stream),
            state: Arc::clone(&state),
            thread: thread::Builder::new().spawn(move || serve_connection(stream, &*state))?,
        });
        Ok(Duration::ZERO)
    };
    let mut serve_queue = || -> io::Result<()> {
        let mut queue = ConnectionQueue::new(listener, compute_queue_capacity())?;
        while !is_stopping.load(Ordering::Relaxed) {
            let timeout = start_next_thread(&mut queue)?;
            queue.receive_connections(timeout)?;
        }
        Ok(())
    };
    // An error closes the queued connections, which frees their descriptors.
    while let Err(error) = serve_queue()
        && !is_stopping.load(Ordering::Relaxed)
    {
        tracing::warn!(%error, "cannot accept a {kind} connection");
        thread::sleep(ACCEPT_RETRY_DELAY);
    }
}

fn compute_queue_capacity() -> usize {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptor_limit / QUEUE_DESCRIPTOR_DIVISOR).clamp(2 * MAX_BATCH_SIZE as u64, MAX_QUEUE_CAPACITY)
        as usize
}

/// Ends the oldest unauthenticated connection of the address that has the most, so that a flood replaces only its
/// own. It spares the first connection of each of the newest tickets. Returns its thread, unless it can end none.
fn evict_connection(connections: &mut Vec<Connection>) -> Option<JoinHandle<()>> {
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
    let index = indexes.into_iter().find(claim_connection)?;
    let connection = connections.remove(index);
    if let Some(stream) = connection.stream.upgrade() {
        // The output stays open, so that the thread can tell the caller.
        let _ = stream.shutdown(Shutdown::Read);
    }
    Some(connection.thread)
}

#[cfg(test)]
mod tests;
