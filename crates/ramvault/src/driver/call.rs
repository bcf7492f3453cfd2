//! What callers send to the volume thread, and where its answers go.

use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;
use ramvault_protocol::Timestamp;
use ramvault_protocol::volume::{
    Operation, OperationId, Outcome, SectorValue, SectorWrite, UpdateDecision, VolumeState,
};
use smallvec::SmallVec;

use super::cutover::MigrationInput;
use super::{CloseOptions, Driver, UpdateLock};
use crate::Error;
use crate::operation::OutcomeSender;

/// Returns one decision for each value. An error cancels the update.
pub(crate) type UpdateFunction =
    Box<dyn FnOnce(Vec<SectorValue>) -> Result<Vec<UpdateDecision>, Error> + Send>;
pub(super) type UpdateInput = (SectorValue, UpdateLock);
type UpdateInputChannel = oneshot::Sender<Result<UpdateInput, Error>>;

pub(crate) struct UpdateInputSender {
    pub(super) channel: UpdateInputChannel,
    /// For the `UpdateLock`. The caller clones it, because the count is a cache miss.
    pub(super) driver: Arc<Driver>,
}

pub(super) enum Input {
    Call {
        call: Call,
        submit_time: Timestamp,
        deadline: Option<Timestamp>,
    },
    FinishUpdate {
        id: OperationId,
        decision: UpdateDecision,
        sender: OutcomeSender,
        submit_time: Timestamp,
    },
    CancelUpdate(OperationId),
    WaitFenced {
        timeout: Duration,
        sender: oneshot::Sender<Error>,
    },
    Close(CloseOptions, oneshot::Sender<()>),
    OffersFinished {
        refused_count: u64,
    },
    /// Whether the whole volume should stay in memory.
    KeepVolume(bool),
    Migration(MigrationInput),
}

impl Input {
    /// Returns the sectors that a call opens first.
    pub fn get_sectors(&self) -> &[u64] {
        match self {
            Self::Call {
                call:
                    Call::Operation(
                        Ok(
                            Operation::Read { sector }
                            | Operation::Write(SectorWrite { sector, .. })
                            | Operation::WriteCold(SectorWrite { sector, .. }),
                        ),
                        _,
                    ),
                ..
            }
            | Self::Call { call: Call::BeginUpdate(sector, _), .. } => std::slice::from_ref(sector),
            Self::Call { call: Call::UpdateMany(sectors, ..), .. } => sectors,
            _ => &[],
        }
    }

    pub fn get_sector_count(&self) -> usize {
        if let Self::Call { call, .. } = self { call.get_sector_count() } else { 1 }
    }

    pub fn get_finished_update(&self) -> Option<OperationId> {
        if let Self::FinishUpdate { id, .. } = self { Some(*id) } else { None }
    }

    pub fn prefetch_state(&self, volume: &VolumeState<Request>) {
        match self {
            Self::Call { call: Call::Operation(Ok(operation), _), .. } => {
                volume.prefetch_operation(operation)
            }
            Self::FinishUpdate { id, decision, .. } => volume.prefetch_decision(*id, decision),
            _ => {}
        }
    }
}

/// Opens an operation.
pub(super) enum Call {
    /// An operation, or the error that its validation returned.
    Operation(Result<Operation, Error>, OutcomeSender),
    BeginUpdate(u64, UpdateInputSender),
    UpdateMany(SmallVec<[u64; 2]>, UpdateFunction, OutcomeSender),
}

impl Call {
    pub fn get_sector_count(&self) -> usize {
        match self {
            Self::Operation(Ok(Operation::WriteBatch(writes)), _) => writes.len(),
            Self::UpdateMany(sectors, ..) => sectors.len(),
            _ => 1,
        }
    }

    pub fn create_refusal(self, error: Error) -> Answer {
        match self {
            Self::Operation(_, sender) | Self::UpdateMany(_, _, sender) => {
                Answer::Outcome(sender, Err(error))
            }
            Self::BeginUpdate(_, sender) => Answer::UpdateInput(sender.channel, Err(error)),
        }
    }
}

/// The context of one operation in the `VolumeState`.
pub(crate) enum Request {
    Outcome { sender: OutcomeSender, submit_time: Timestamp },
    UpdateInput { id: OperationId, sender: UpdateInputSender },
    UpdateMany { id: OperationId, function: UpdateFunction, sender: OutcomeSender, submit_time: Timestamp },
    Migration(OutcomeSender),
}

pub(super) enum Answer {
    Outcome(OutcomeSender, Result<Outcome, Error>),
    UpdateInput(UpdateInputChannel, Result<UpdateInput, Error>),
}

impl Answer {
    /// If the caller has dropped its future, the answer is dropped.
    pub fn send(self) {
        match self {
            Self::Outcome(sender, result) => drop(sender.send(result)),
            Self::UpdateInput(sender, result) => drop(sender.send(result)),
        }
    }
}
