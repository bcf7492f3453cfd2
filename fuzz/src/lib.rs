//! The checks of the fuzz targets. `ramvault-transport`'s `fuzz_checks` test runs them on seeded inputs.

pub mod frame;
pub mod handshake;
pub mod member;
pub mod message;
pub mod session;
