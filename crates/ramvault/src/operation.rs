//! The future of a submitted operation.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_channel::oneshot;
use ramvault_protocol::volume::Outcome;

use crate::fork::ForkDepth;
use crate::{Error, Sector, UnknownCause, Version};

pub(crate) type OutcomeSender = oneshot::Sender<Result<Outcome, Error>>;
pub(crate) type OutcomeReceiver = oneshot::Receiver<Result<Outcome, Error>>;

/// An operation that is already submitted, as a future that works on any executor.
///
/// Dropping it abandons the result and nothing else: a write may still commit.
#[must_use = "only the result tells whether the operation took effect"]
#[derive(Debug)]
pub struct Operation<T> {
    receiver: OutcomeReceiver,
    extract_value: fn(Outcome) -> Option<T>,
    fork_depth: ForkDepth,
}

impl<T> Operation<T> {
    pub(crate) fn new(receiver: OutcomeReceiver, extract_value: fn(Outcome) -> Option<T>) -> Self {
        Self { receiver, extract_value, fork_depth: ForkDepth::get_current() }
    }

    /// Blocks the calling thread until the operation has finished.
    pub fn wait(self) -> Result<T, Error> {
        pollster::block_on(self)
    }
}

impl<T> Future for Operation<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        // The driver drops a sender unused only if one of its threads has failed, and a forked child has none of them.
        let result = match self.fork_depth.is_inherited() {
            true => Err(oneshot::Canceled),
            false => ready!(Pin::new(&mut self.receiver).poll(context)),
        };
        let outcome = result.unwrap_or(Err(Error::OutcomeUnknown { cause: UnknownCause::WriterFailed }))?;
        Poll::Ready(Ok((self.extract_value)(outcome).expect("each operation has one kind of outcome")))
    }
}

pub(crate) fn extract_sector(outcome: Outcome) -> Option<Sector> {
    match outcome {
        Outcome::Read(value) => Some(Sector(value)),
        _ => None,
    }
}

pub(crate) fn extract_version(outcome: Outcome) -> Option<Version> {
    match outcome {
        Outcome::Written(version) => Some(version),
        _ => None,
    }
}
