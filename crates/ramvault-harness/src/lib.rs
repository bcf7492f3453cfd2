//! Untrusted tools that test and measure ramvault.

pub mod history;
pub mod load;
pub mod proxy;
pub mod simulator;
