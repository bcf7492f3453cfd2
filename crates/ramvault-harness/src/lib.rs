//! The `ramvault-harness` crate.
