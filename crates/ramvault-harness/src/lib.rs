//! Untrusted tools that test and measure ramvault.

pub mod chaos;
pub mod fleet;
pub mod history;
pub mod load;
pub mod memory;
pub mod operations;
pub mod proxy;
pub mod simulator;
