//! Starts, restarts and places enclaves. Nothing here is trusted: a bug or a hostile operator can
//! destroy a volume, but cannot read it or roll it back.
//!
//! A [`Host`] runs on each machine and keeps the slots that the [`Layout`] gives it running.
//! A [`Cluster`] is the operator's side: it creates, inspects and changes the layout through the hosts'
//! control listeners. A [`LocalCluster`] is both, with one host on loopback.

mod affinity;
mod agreement;
mod builds;
mod cluster;
mod control;
mod deployment;
mod directory;
mod files;
#[cfg(test)]
mod format_tests;
mod host;
mod keys;
mod layout;
mod local;
mod logging;
mod machines;
mod placement;
mod probe;
mod reservations;
mod socket_owners;
mod status;
mod supervisor;
mod system;
mod threads;
mod unsupported;
mod volume_identity;

pub use affinity::{CpuAffinity, SignerCpus};
pub use builds::{Build, find_enclave_binary};
pub use cluster::{
    ArrayRecovery, Cluster, ConversionOptions, DeadMember, EraseScope, Erasure, HOLD_DRAIN_STEP, MoveOptions,
    PlannedMove, Progress, RebalanceOptions, RecoveryPlan, RotationReport, StandbyOptions, UpgradeOptions,
    VolumeOptions,
};
pub use control::ValueSignature;
pub use deployment::{Deployment, HostConfig};
pub use directory::{ClusterDirectory, VolumeSummary};
pub use host::{Host, MetricsServer};
pub use keys::KeyKind;
pub use layout::{
    ArrayLayout, ArrayRole, Layout, MemberLayout, SlotId, StandbyLayout, StandbyPolicy, VolumeEntry,
};
pub use local::{LOCAL_HOST_NAME, LocalCluster, LocalPreparation, prepare_local_directory};
pub use logging::{close_log, initialize_logging};
pub use placement::DEFAULT_ENCLAVE_LIMIT;
pub use status::{
    ArrayState, ArrayStatus, ClusterStatus, HostStatus, LifecycleState, LifecycleStatus, MemberReport,
    MemberState, SlotHosts, SlotStatus, StandbyStatus, VolumeStatus,
};
pub use supervisor::{
    AddressTranslator, HostedMember, LeaveCause, PendingLeave, SuccessorStatus, Supervisor,
};
pub use system::{PortReservation, raise_descriptor_limit};
