//! Seeded faults on real processes under load, with every answer recorded and checked (docs/testing.md).

mod backups;
mod faults;
mod ledger;
mod pipe;
mod recorder;
mod report;
mod run;
mod schedule;
mod signer;
mod statistics;
mod testbed;
mod timeline;
mod workload;

pub use recorder::{LoadPlan, Recorder, SignerProcess};
pub use report::{ChaosReport, FaultRecord, RedundancySample};
pub use run::{ChaosOptions, ProgressCallback, Target, run_chaos};
pub use schedule::FaultKind;
pub use signer::run_signer;
pub use statistics::{LatencySample, LoadSummary};
pub use testbed::{PausedProcess, Testbed, describe_members, retry_until_ok, wait_for_stop};
pub use workload::BLOCK_SECTORS;
