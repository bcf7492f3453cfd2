//! Seeded operator commands, interrupted and concurrent, on a [`Fleet`](crate::fleet::Fleet) under faults
//! (docs/testing.md). [`run_chaos`](crate::chaos::run_chaos) supplies the load and checks its history.

mod commands;
mod convergence;
mod exits;
mod faults;
mod keys;
mod margin;
mod migration;
mod other_volume;
mod schedule;
mod testbed;

pub use schedule::StepKind;
pub(crate) use testbed::SignerControl;
pub use testbed::{OperationsTestbed, Topology};
