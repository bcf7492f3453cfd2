//! Untrusted tools that test and measure real processes.

pub mod chaos;
pub mod fleet;
pub mod history;
pub mod load;
pub mod memory;
pub mod operations;
pub mod proxy;
