//! The host's supervision of its enclaves, while the host itself or its machine has faults.

#[path = "../support/mod.rs"]
mod support;

mod adoption;
mod control_socket;
mod fixture;
mod leaving;
mod listeners;
mod repair_budget;
mod restarts;
mod silent_members;
mod wrong_layouts;
