//! A volume as a gRPC service on a Unix socket. `docs/serve.md` is the guide.

#![forbid(unsafe_code)]

mod calls;
mod connection;
mod errors;
mod messages;
mod open_writes;
mod reservations;
mod scan;
mod scan_slots;
mod server;
mod service;
mod tickets;
mod write_order;

/// The messages, the client and the server of `proto/ramvault/v1/volume.proto`.
pub mod proto {
    tonic::include_proto!("ramvault.v1");

    pub(crate) const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}

pub use errors::extract_error;
pub use server::serve;
