//! The `ramvault-transport` crate.
