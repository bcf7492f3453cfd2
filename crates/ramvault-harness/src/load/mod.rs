//! The load generator: schedules requests, times them and verifies every answer.
//!
//! [`run_load`] drives any [`Target`] with a [`Workload`]. [`VolumeTarget`] is the target for a
//! ramvault volume. `docs/benchmarks.md` defines the reported figures.

mod content;
mod driver;
mod grpc;
mod recorder;
mod report;
mod sweep;
mod trace;
mod traffic;
mod update_many;
mod verifier;
mod volume;
mod workload;

pub use content::{HEADER_BYTES, Stamp, build_content, parse_content};
pub use driver::{Completion, LoadOptions, Target, get_process_cpu_time, run_load};
pub use grpc::GrpcTarget;
pub use recorder::HistoryRecorder;
pub use report::{LoadReport, Outcome, SecondReport};
pub use sweep::{SectorSurvey, SweepError};
pub use trace::{Trace, TraceError};
pub use traffic::{SentTraffic, TrafficMeter};
pub use verifier::Verifier;
pub use volume::VolumeTarget;
pub use workload::{Distribution, OperationKind, Request, Workload};
