//! What a migration needs from the library, or from the simulator.

use std::fmt;
use std::time::Duration;

use super::{Failure, Side};
use crate::Lifecycle;
use crate::volume::{
    ArraySurvey, AttachCondition, ExportCommand, ExportStatus, Operation, Outcome, SectorValue, VolumeVersion,
};

pub trait Environment {
    type Error;
    type Attachment: Attachment<Error = Self::Error>;

    /// Returns one result per array, and fences nobody.
    fn probe(
        &self,
        side: Side,
    ) -> impl Future<Output = Result<Vec<Result<ArraySurvey, Self::Error>>, Self::Error>>;

    /// Attaches with `VolumeState::with_condition`.
    fn attach(
        &self,
        side: Side,
        condition: AttachCondition,
    ) -> impl Future<Output = Result<Self::Attachment, Self::Error>>;

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;

    fn report_progress(&self, step: Step, completed_count: u64, total_count: u64);

    fn classify_error(error: &Self::Error) -> Failure;
}

/// Each call submits its operation, without waiting for the first poll.
pub trait Attachment {
    type Error;

    /// The operation must not wait while `VolumeState::is_holding_calls`.
    fn submit(&self, operation: Operation) -> impl Future<Output = Result<Outcome, Self::Error>>;

    /// Also returns an unverified sector, with its mark.
    fn read(&self, sector: u64) -> impl Future<Output = Result<SectorValue, Self::Error>> {
        let result = self.submit(Operation::Inspect { sector });
        async {
            let Outcome::Read(value) = result.await? else { unreachable!("a read has a value") };
            Ok(value)
        }
    }

    fn import(&self, sector: u64, value: SectorValue) -> impl Future<Output = Result<Outcome, Self::Error>> {
        self.submit(Operation::Import { sector, value })
    }

    /// Waits until no member has a value of `sector` that is older than its current one.
    fn wait_erased(&self, sector: u64) -> impl Future<Output = Result<Outcome, Self::Error>> {
        self.submit(Operation::WaitErased { sector, version: VolumeVersion::UNWRITTEN })
    }

    fn change_lifecycle(&self, lifecycle: Lifecycle) -> impl Future<Output = Result<(), Self::Error>> {
        let result = self.submit(Operation::ChangeLifecycle(lifecycle));
        async { result.await.map(drop) }
    }

    fn export(&self, command: ExportCommand) -> impl Future<Output = Result<ExportStatus, Self::Error>> {
        let result = self.submit(Operation::Export(command));
        async {
            let Outcome::Export(status) = result.await? else { unreachable!("an export has a status") };
            Ok(*status)
        }
    }
}

/// The steps of a migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Reads a volume's state without fencing.
    Probe(Side),
    /// Fences a volume's signer.
    Attach(Side),
    /// Writes each sector that differs.
    Copy,
    /// Reads the written sectors back, and retries those that failed.
    Verify,
    /// Online only: copies the sectors that the signer has written since their copy.
    CatchUp,
    /// Online only: holds the signer's calls, and copies the last sectors.
    Cutover,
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
            Self::Copy => formatter.write_str("copying"),
            Self::Verify => formatter.write_str("verifying"),
            Self::CatchUp => formatter.write_str("catching up"),
            Self::Cutover => formatter.write_str("cutting over"),
            Self::Retire => formatter.write_str("retiring the source"),
            Self::Activate => formatter.write_str("activating the target"),
        }
    }
}
