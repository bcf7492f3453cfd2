//! Tells whether a client is gone, even while its socket holds unread requests.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tokio::net::UnixStream;

/// A socket with unread input is always readable, so no event of the runtime announces its close.
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SocketState {
    Open,
    /// The client sends nothing more, but may take replies.
    InputClosed,
    Closed,
}

pub struct Peer {
    socket: OwnedFd,
    /// The input has ended without `NBD_CMD_DISC`.
    is_interrupted: AtomicBool,
    /// Bytes that another half-closed connection wrote while this one was unread. Either may have sent its writes
    /// first, and both get replies. The sockets' buffers bound the number of ranges.
    contested_bytes: Mutex<RangeSet<u64>>,
}

impl Peer {
    fn poll_state(&self) -> io::Result<SocketState> {
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))?;
        Ok(match descriptors[0].revents() {
            events if events.contains(PollFlags::HUP) => SocketState::Closed,
            events if events.contains(PollFlags::RDHUP) => SocketState::InputClosed,
            _ => SocketState::Open,
        })
    }

    pub fn record_interruption(&self) {
        self.is_interrupted.store(true, Ordering::Relaxed);
    }

    /// Returns whether the client closed its socket without asking that its requests finish.
    pub fn has_hung_up(&self) -> bool {
        self.is_interrupted.load(Ordering::Relaxed)
            && self.poll_state().is_ok_and(|state| state == SocketState::Closed)
    }

    /// Waits until the socket's buffer holds all remaining input.
    pub async fn wait_for_input_close(&self) -> io::Result<()> {
        while self.poll_state()? == SocketState::Open {
            tokio::time::sleep(CLOSE_POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// The clients whose sockets may hold requests that have no position in the write order yet, oldest first.
#[derive(Clone, Default)]
pub struct PeerList(Arc<RwLock<Vec<Arc<Peer>>>>);

/// Keeps `peer` in its list until it is dropped.
pub struct PeerRegistration {
    list: PeerList,
    pub peer: Arc<Peer>,
}

impl PeerList {
    pub fn register_peer(&self, stream: &UnixStream) -> io::Result<PeerRegistration> {
        let socket = stream.as_fd().try_clone_to_owned()?;
        let peer = Arc::new(Peer {
            socket,
            is_interrupted: AtomicBool::new(false),
            contested_bytes: Mutex::default(),
        });
        self.0.write().push(peer.clone());
        Ok(PeerRegistration { list: self.clone(), peer })
    }
}

impl PeerRegistration {
    /// Waits until the requests of closed connections are admitted. A client may have closed one of them before it
    /// sent the request that was just read from this one. Returns the younger ones that are half-closed like this one.
    pub async fn wait_for_closed_peers(&self) -> io::Result<Vec<Arc<Peer>>> {
        loop {
            if let Some(tied_peers) = self.find_tied_peers()? {
                return Ok(tied_peers);
            }
            tokio::time::sleep(CLOSE_POLL_INTERVAL).await;
        }
    }

    /// Like `wait_for_closed_peers`. Returns false if a write of `range` could overwrite an acknowledged, later one.
    pub async fn admit_write(&self, range: &Range<u64>) -> io::Result<bool> {
        for peer in self.wait_for_closed_peers().await? {
            peer.contested_bytes.lock().insert(range.clone());
        }
        Ok(!self.peer.contested_bytes.lock().overlaps(range))
    }

    /// Returns `None` while another connection goes first. The oldest of the most closed ones waits for no other,
    /// so the waits form no cycle.
    fn find_tied_peers(&self) -> io::Result<Option<Vec<Arc<Peer>>>> {
        let (mut is_older, mut tied_peers) = (true, Vec::new());
        for other in self.list.0.read().iter() {
            if Arc::ptr_eq(other, &self.peer) {
                is_older = false;
            } else if let state @ (SocketState::InputClosed | SocketState::Closed) = other.poll_state()? {
                let own_state = self.peer.poll_state()?;
                if state > own_state || (state == own_state && is_older) {
                    return Ok(None);
                } else if own_state == SocketState::InputClosed {
                    tied_peers.push(other.clone());
                }
            }
        }
        Ok(Some(tied_peers))
    }
}

impl Drop for PeerRegistration {
    fn drop(&mut self) {
        self.list.0.write().retain(|peer| !Arc::ptr_eq(peer, &self.peer));
    }
}
