//! A storage enclave: a control thread, and lanes that run its members between their sockets and their tables.
//! The host starts the `ramvault-enclave` binary and drives it through [`control`]. See `docs/architecture.md`.

mod acceptor;
pub mod control;
mod enclave;
mod event_loop;
#[cfg(target_env = "gnu")]
mod heap;
mod lane;
mod listener_takeover;
mod log;
mod member_table;
mod memory;
mod notice;
mod population;
mod table;

pub use event_loop::run_enclave;
pub use log::LossyLog;
pub use memory::{MAX_TABLE_BYTES, disable_core_dumps};
pub use ramvault_codec::rely_on_zeroing_allocator;
pub use ramvault_memory::{CgroupCharge, read_available_bytes, read_uncharged_bytes};
