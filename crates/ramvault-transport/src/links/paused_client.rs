//! Keeps the session of a client whose process is paused while its machine runs, so that no standby fences it
//! (`journal/bugs/standby-fenced-a-paused-signer.md`).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Socket, TcpKeepalive};

use super::Link;
use crate::record::{Header, kind};

const FIRST_SOURCE_ADDRESS_VERSION: u16 = 7;
/// As long as the reply timeout and the probes of `Liveness` together.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(5);
const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Who acknowledges the TCP segments that an enclave sends on a link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ClientPath {
    /// It may be a proxy, which outlives the client's machine.
    Unknown,
    /// The client's kernel.
    Direct,
    /// The client's kernel, and its process has answered no probe. Only the local kernel times the connection out.
    Paused,
}

/// Omits what differs between the two ends of one connection: the IPv4 mapping and the scope of IPv6.
fn normalize_address(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

fn enable_keepalive(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(TCP_KEEPALIVE_INTERVAL).with_interval(TCP_KEEPALIVE_INTERVAL),
    )
}

impl Link {
    /// The client's side. Without this record, the enclave ends the session when its probes are unanswered.
    pub(super) fn queue_source_address(&mut self) {
        if self.client_socket_entry.is_some()
            && self.peer.as_ref().is_some_and(|peer| peer.version >= FIRST_SOURCE_ADDRESS_VERSION)
            && let Some(address) = self.socket.local_addr().ok().and_then(|address| address.as_socket())
        {
            self.queue_value(Header::for_session(kind::SOURCE_ADDRESS), &normalize_address(address));
        }
    }

    pub(super) fn handle_source_address(&mut self, address: SocketAddr) {
        let peer_address = self.socket.peer_addr().ok().and_then(|address| address.as_socket());
        if !self.is_peer_enclave()
            && peer_address.map(normalize_address) == Some(address)
            && self.socket.set_tcp_user_timeout(Some(TCP_USER_TIMEOUT)).is_ok()
        {
            self.client_path = ClientPath::Direct;
        }
    }

    /// Call when `Liveness` has expired. Returns whether the link stays open.
    pub(super) fn keep_paused_client(&mut self) -> bool {
        // Queued output can hold shards, and shows that the client's receive window is closed.
        let is_kept = self.client_path != ClientPath::Unknown
            && self.liveness.is_authenticated()
            && !self.sender.has_output()
            && !self.sender.is_blocked()
            && enable_keepalive(&self.socket).is_ok();
        if is_kept {
            self.client_path = ClientPath::Paused;
            self.liveness.stop_probes();
        }
        is_kept
    }

    /// Call for each authentic frame.
    pub(super) fn resume_paused_client(&mut self) {
        if self.client_path == ClientPath::Paused && self.socket.set_keepalive(false).is_ok() {
            self.client_path = ClientPath::Direct;
        }
    }
}
