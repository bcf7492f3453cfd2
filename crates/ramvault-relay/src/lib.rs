//! Carries a client's connections to all members of one host over one TCP connection, so that their frames
//! share packets. A relay sees only what the host sees anyway, and is not trusted.
//! `docs/transport.md` has the behavior and limits, and `journal/relay.md` the measurements.

#![forbid(unsafe_code)]

mod chunk;
mod client;
mod frame_scanner;
mod server;
mod socket;

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

pub use self::client::RelayDialer;
pub use self::server::serve_relay_connection;

/// The streams of one connection.
const MAX_STREAMS: usize = 4096;
const READ_BUFFER_BYTES: usize = 256 << 10;

/// A host's relay, and the members behind it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    pub address: SocketAddr,
    /// The ports of the members, which have the IP address of `address`.
    pub member_ports: RangeInclusive<u16>,
}

impl Relay {
    fn has_member(&self, address: SocketAddr) -> bool {
        address.ip() == self.address.ip() && self.member_ports.contains(&address.port())
    }
}
