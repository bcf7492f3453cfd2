//! The `ramvault-cli` crate.
