//! Connections and sessions on nonblocking sockets, for both members and clients.
//! [`Transport`] documents the calling contract, and `docs/transport.md` the behavior and limits.

#![forbid(unsafe_code)]

mod address;
mod connection;
mod dialer;
mod endpoint;
mod peer_delay;
mod reader;
mod sender;
mod socket;
mod status;
mod transport;

pub use address::{Address, AddressError};
pub use connection::MAX_SESSION_SILENCE;
pub use endpoint::{Endpoint, EndpointEvent, SendJob};
pub use ramvault_channel::{FrameKind, MAX_FRAME_BYTES, Preamble, Refusal};
pub use reader::{FrameReader, ReadError, ReadOutcome};
pub use socket::{Listener, connect_socket};
pub use status::{SlotStatus, TransportCounters, TransportStatus};
pub use transport::{
    EndpointId, EndpointMut, EndpointRef, EndpointSetup, MemberEndpoint, Transport, get_lane,
};
