//! What a migration needs from the library, or from the simulator.

use std::fmt;
use std::time::Duration;

use super::Side;
use crate::Lifecycle;
use crate::volume::{ArraySurvey, AttachCondition, Body, SectorValue};

pub trait Environment {
    type Error;
    type Attachment: Attachment<Error = Self::Error>;

    /// Returns one result per array, and fences nobody.
    fn probe(
        &self,
        side: Side,
    ) -> impl Future<Output = Result<Vec<Result<ArraySurvey, Self::Error>>, Self::Error>>;

    /// The attachment must keep no read cache, or it would verify the copy against its own memory.
    fn attach(
        &self,
        side: Side,
        condition: AttachCondition,
    ) -> impl Future<Output = Result<Self::Attachment, Self::Error>>;

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;

    fn report_progress(&self, step: Step, completed_count: u64, total_count: u64);

    /// Returns whether the attachment was fenced or refused, so that all its later operations fail too.
    fn is_permanent(error: &Self::Error) -> bool;
}

/// Each call submits its operation, without waiting for the first poll.
pub trait Attachment {
    type Error;

    fn read(&self, sector: u64) -> impl Future<Output = Result<SectorValue, Self::Error>>;

    /// `None` writes a tombstone.
    fn write(&self, sector: u64, body: Option<Body>) -> impl Future<Output = Result<(), Self::Error>>;

    fn change_lifecycle(&self, lifecycle: Lifecycle) -> impl Future<Output = Result<(), Self::Error>>;
}

/// The steps of a migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Reads a volume's state without fencing.
    Probe(Side),
    /// Fences a volume's signer.
    Attach(Side),
    /// Reads every sector of the target.
    CheckTarget,
    /// Makes the target refuse signers.
    BeginImport,
    /// Writes each sector that differs.
    Copy,
    /// Reads the written sectors back, and retries those that failed.
    Verify,
    /// Makes the source refuse signers permanently.
    Retire,
    /// Makes the target serve.
    Activate,
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Probe(side) => write!(formatter, "probing the {side}"),
            Self::Attach(side) => write!(formatter, "attaching the {side}"),
            Self::CheckTarget => formatter.write_str("checking the target"),
            Self::BeginImport => formatter.write_str("reserving the target"),
            Self::Copy => formatter.write_str("copying"),
            Self::Verify => formatter.write_str("verifying"),
            Self::Retire => formatter.write_str("retiring the source"),
            Self::Activate => formatter.write_str("activating the target"),
        }
    }
}
