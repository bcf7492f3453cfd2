//! The `ramvault-host` crate.
