//! Runs the production state machines under a seeded, hostile host. See `docs/testing.md`.
//!
//! [`Cluster`] is the scriptable part. [`run_seed`] drives one with a random adversary and workload.

mod adversary;
mod cluster;
mod coverage;
mod hosts;
mod oracle;
mod random;
mod run;
mod scenario;
mod sweep;
mod workload;

pub use self::cluster::{
    Cluster, ClusterConfig, Corruption, Envelope, FIRST_RELEASE, MessageKind, NodeId, ReadValue, RuleId,
};
pub use self::coverage::Coverage;
pub use self::hosts::run_host_seed;
pub use self::run::{RunOptions, run_seed};
pub use self::scenario::{FaultLimit, Level};
pub use self::sweep::{Failure, SweepOptions, SweepReport, run_sweep, run_sweep_with};
