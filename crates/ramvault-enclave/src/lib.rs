//! A storage enclave: one thread that runs a `Member` between its sockets and its table memory.
//! The host starts the `ramvault-enclave` binary and drives it through [`control`].

mod available_memory;
pub mod control;
mod event_loop;
mod listener;
mod listener_takeover;
mod log;
mod memory;
mod scheduling;
mod service;

pub use available_memory::{CgroupCharge, read_available_bytes, read_uncharged_bytes};
pub use event_loop::run_enclave;
pub use log::LossyLog;
pub use memory::{MAX_TABLE_BYTES, disable_core_dumps};
pub use ramvault_codec::rely_on_zeroing_allocator;
