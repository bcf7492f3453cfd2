//! The `ramvault-protocol` crate.
