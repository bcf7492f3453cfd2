//! The `ramvault-codec` crate.
