//! Connections and sessions on nonblocking sockets, for both members and clients.
//! [`Endpoint`] documents the calling contract, and `docs/transport.md` the behavior and limits.

#![forbid(unsafe_code)]

mod address;
mod connection;
mod dialer;
mod endpoint;
mod format_check;
mod reader;
mod relay;
mod sender;
mod socket;
mod status;

pub use address::{Address, AddressError};
pub use endpoint::{Endpoint, EndpointEvent, EndpointSetup, SendJob};
pub use ramvault_channel::{MAX_FRAME_BYTES, Preamble, Refusal};
pub use reader::{FrameReader, ReadError, ReadOutcome};
pub use relay::{Relay, RelayDialer, serve_relay_connection};
pub use socket::Listener;
pub use status::{SlotStatus, TransportCounters, TransportStatus};
