//! Connections and sessions on nonblocking sockets, for both members and clients.
//! [`Transport`] documents the calling contract, and `docs/transport.md` the behavior and limits.

#![forbid(unsafe_code)]

mod address;
mod backlog;
mod client_sockets;
mod dialer;
mod endpoint;
mod links;
mod liveness;
mod peer_delay;
mod reader;
mod record;
mod sender;
mod socket;
mod status;
mod transport;
mod verifier;
mod yield_timer;

pub use address::{Address, AddressError, PortForwarding};
pub use client_sockets::take_client_descriptors;
pub use endpoint::{Endpoint, EndpointEvent, EndpointId, EndpointMut, EndpointRef};
pub use links::SendJob;
pub use liveness::MAX_SESSION_SILENCE;
pub use ramvault_channel::{FrameKind, MAX_FRAME_BYTES, Preamble, Refusal};
pub use reader::{FrameReader, ReadError, ReadOutcome};
pub use socket::{Listener, connect_socket};
pub use status::{SlotStatus, TransportCounters, TransportStatus};
pub use transport::{EndpointSetup, MAX_LANE_COUNT, MemberEndpoint, Transport, get_lane};
pub use yield_timer::YieldTimer;
