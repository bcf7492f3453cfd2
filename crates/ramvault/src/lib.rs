//! The `ramvault` crate.
