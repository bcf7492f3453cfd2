//! The inputs that wait for the next holder of the volume's lock.

use futures_channel::oneshot;
use ramvault_protocol::volume::{Operation, OperationId, UpdateDecision};
use ramvault_protocol::{ArrayEvent, Timestamp};

use crate::Error;
use crate::operation::{OutcomeReceiver, OutcomeSender};

/// The context of one operation in the `VolumeState`.
pub(crate) struct Request {
    pub sender: OutcomeSender,
    pub submit_time: Timestamp,
}

impl Request {
    pub fn new(submit_time: Timestamp) -> (Self, OutcomeReceiver) {
        let (sender, receiver) = oneshot::channel();
        (Self { sender, submit_time }, receiver)
    }
}

pub(super) enum Submission {
    /// An operation, or the error that its validation returned.
    Start(Result<Operation, Error>),
    FinishUpdate(OperationId, UpdateDecision),
}

impl Submission {
    pub fn get_operation(&self) -> Option<&Operation> {
        match self {
            Self::Start(operation) => operation.as_ref().ok(),
            Self::FinishUpdate(..) => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Inputs {
    pub submissions: Vec<(Submission, Request)>,
    /// Each answers a command, so the volume's limits bound them.
    pub events: Vec<(usize, ArrayEvent)>,
}

impl Inputs {
    pub fn is_empty(&self) -> bool {
        self.submissions.is_empty() && self.events.is_empty()
    }
}
