//! The `ramvault-channel` crate.
