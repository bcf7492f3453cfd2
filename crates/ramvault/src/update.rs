//! The function of [`Volume::update_many`](crate::Volume::update_many), and its result.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use futures_channel::oneshot;
use ramvault_protocol::volume::{SectorValue, UpdateDecision};

use crate::driver::UpdateFunction;
use crate::operation::{OutcomeReceiver, extract_version};
use crate::sector::copy_to_body;
use crate::{Error, Operation, Sector, Version};

/// One locked sector of an [`update_many`](crate::Volume::update_many). It is kept unless it is written or discarded.
#[derive(Debug)]
pub struct SectorUpdate {
    /// Its index in the call's `sectors`. The function may reorder the slice.
    index: usize,
    current: Sector,
    decision: Result<UpdateDecision, Error>,
}

impl SectorUpdate {
    /// Returns the sector as it was before this update.
    pub fn current(&self) -> &Sector {
        &self.current
    }

    /// Replaces the sector with `data`, padded with zeros. Data longer than a sector fails the whole update.
    pub fn write(&mut self, data: &[u8]) {
        self.decision = copy_to_body(data).map(UpdateDecision::Write);
    }

    /// Replaces the sector with a versioned tombstone.
    pub fn discard(&mut self) {
        self.decision = Ok(UpdateDecision::Discard);
    }
}

/// The result of an [`update_many`](crate::Volume::update_many) whose function returned `Ok`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Updated<T> {
    /// What the function returned.
    pub value: T,
    /// The new version of every written or discarded sector, or `None` if there was none.
    pub version: Option<Version>,
}

/// Holds what the function returned until the volume has proven its input.
pub(crate) struct HeldResult<T, E>(oneshot::Receiver<std::thread::Result<Result<T, E>>>);

pub(crate) fn wrap_function<T: Send + 'static, E: Send + 'static>(
    change: impl FnOnce(&mut [SectorUpdate]) -> Result<T, E> + Send + 'static,
) -> (UpdateFunction, HeldResult<T, E>) {
    let (sender, receiver) = oneshot::channel();
    let function = move |values: Vec<SectorValue>| {
        let create_update = |(index, value)| SectorUpdate {
            index,
            current: Sector(value),
            decision: Ok(UpdateDecision::Keep),
        };
        let mut updates: Vec<_> = values.into_iter().enumerate().map(create_update).collect();
        let result = catch_unwind(AssertUnwindSafe(|| change(&mut updates)));
        let is_accepted = matches!(result, Ok(Ok(_)));
        drop(sender.send(result));
        updates.sort_unstable_by_key(|update| update.index);
        let get_decision =
            |update: SectorUpdate| if is_accepted { update.decision } else { Ok(UpdateDecision::Keep) };
        updates.into_iter().map(get_decision).collect()
    };
    (Box::new(function), HeldResult(receiver))
}

impl<T, E> HeldResult<T, E> {
    pub async fn release_after(self, outcome: OutcomeReceiver) -> Result<Result<Updated<T>, E>, Error> {
        let version = Operation::new(outcome, |outcome| Some(extract_version(outcome))).await?;
        let result = self.0.await.expect("an update succeeds only after its function has run");
        Ok(result.unwrap_or_else(|panic| resume_unwind(panic)).map(|value| Updated { value, version }))
    }
}
