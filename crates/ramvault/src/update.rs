//! The function of [`Volume::update_many`](crate::Volume::update_many), and its result.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU64, Ordering};

use futures_channel::oneshot;
use ramvault_protocol::volume::{SectorValue, UpdateDecision};

use crate::driver::UpdateFunction;
use crate::sector::copy_to_body;
use crate::{Error, Operation, Sector, Version};

static NEXT_CALL_ID: AtomicU64 = AtomicU64::new(0);

/// One locked sector of an [`update_many`](crate::Volume::update_many). It is kept unless it is written or discarded.
///
/// It refers to the same sector wherever the function moves it within its slice.
#[derive(Debug)]
pub struct SectorUpdate {
    call_id: u64,
    /// Its index in the call's `sectors`.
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

/// A caller's destructor runs on the volume's threads if its call is refused or cancelled, and must not end them.
fn contain_panic(action: impl FnOnce()) {
    // The payload's destructor could panic too.
    std::mem::forget(catch_unwind(AssertUnwindSafe(action)));
}

/// Contains a panic in the drop of a function that has not run.
struct DropGuard<F>(Option<F>);

impl<F> DropGuard<F> {
    fn take_value(&mut self) -> F {
        self.0.take().expect("the function runs once")
    }
}

impl<F> Drop for DropGuard<F> {
    fn drop(&mut self) {
        contain_panic(|| drop(self.0.take()));
    }
}

pub(crate) fn wrap_function<T: Send + 'static, E: Send + 'static>(
    change: impl FnOnce(&mut [SectorUpdate]) -> Result<T, E> + Send + 'static,
) -> (UpdateFunction, HeldResult<T, E>) {
    let (sender, receiver) = oneshot::channel();
    let mut guard = DropGuard(Some(change));
    let function = move |values: Vec<SectorValue>| {
        let change = guard.take_value();
        let call_id = NEXT_CALL_ID.fetch_add(1, Ordering::Relaxed);
        let create_update = |(index, value)| SectorUpdate {
            call_id,
            index,
            current: Sector(value),
            decision: Ok(UpdateDecision::Keep),
        };
        let mut updates: Vec<_> = values.into_iter().enumerate().map(create_update).collect();
        let result = catch_unwind(AssertUnwindSafe(|| {
            let result = change(&mut updates);
            // The type has no constructor and no `Clone`, so this also proves that each index occurs once.
            assert!(
                updates.iter().all(|update| update.call_id == call_id),
                "the function of update_many left a SectorUpdate of another call in its slice"
            );
            result
        }));
        let is_accepted = matches!(result, Ok(Ok(_)));
        // If the future is gone, this drops the result.
        contain_panic(|| drop(sender.send(result)));
        updates.sort_unstable_by_key(|update| update.index);
        let get_decision =
            |update: SectorUpdate| if is_accepted { update.decision } else { Ok(UpdateDecision::Keep) };
        updates.into_iter().map(get_decision).collect()
    };
    (Box::new(function), HeldResult(receiver))
}

impl<T, E> HeldResult<T, E> {
    pub async fn release_after(
        self,
        commit: Operation<Option<Version>>,
    ) -> Result<Result<Updated<T>, E>, Error> {
        let version = commit.await?;
        let result = self.0.await.expect("an update succeeds only after its function has run");
        Ok(result.unwrap_or_else(|panic| resume_unwind(panic)).map(|value| Updated { value, version }))
    }
}

#[cfg(test)]
mod tests {
    use ramvault_protocol::volume::SectorContent;

    use super::*;

    fn create_values() -> Vec<SectorValue> {
        vec![SectorValue { version: Version::UNWRITTEN, content: SectorContent::Unwritten }; 2]
    }

    #[test]
    fn a_function_that_takes_a_sector_of_another_call_writes_nothing_and_panics() {
        let (other_function, mut other_result) = wrap_function(|other_sectors| {
            let current = other_sectors[0].current.clone();
            let mut foreign =
                SectorUpdate { current, decision: Ok(UpdateDecision::Keep), ..other_sectors[0] };
            let (function, mut result) = wrap_function(move |sectors| {
                foreign.discard();
                std::mem::swap(&mut sectors[1], &mut foreign);
                Ok::<_, ()>(())
            });
            let decisions = function(create_values()).unwrap();
            let is_kept = decisions.iter().all(|decision| matches!(decision, UpdateDecision::Keep));
            Ok::<_, ()>((is_kept, result.0.try_recv().unwrap().unwrap().is_err()))
        });
        other_function(create_values()).unwrap();
        assert_eq!(other_result.0.try_recv().unwrap().unwrap().unwrap(), Ok((true, true)));
    }
}
