//! The `ramvault-enclave` crate.
