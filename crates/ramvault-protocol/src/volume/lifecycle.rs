//! Attaches for a migration, and changes the lifecycle of every array.

use std::collections::BTreeSet;
use std::time::Duration;

use super::bulk::BulkPurpose;
use super::{
    InvalidArgument, Outcome, Overload, UnknownCause, VolumeConfig, VolumeError, VolumeLayout, VolumeState,
    VolumeStatus, WriteRouting,
};
use crate::{ArrayCommand, Epoch, Lifecycle, Timestamp};

/// A writer stops asking its members for a lifecycle unless the command is repeated.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);

/// Makes an attach fail, instead of fence, if the volume has changed since a survey.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttachCondition {
    /// The only epoch that the writer asks for.
    pub epoch: Epoch,
    /// The lifecycle that each array must have. Neither the attach nor a retirement needs an array that has none.
    pub lifecycles: Vec<Option<Lifecycle>>,
}

impl AttachCondition {
    pub(super) fn create_command(&self, array: usize) -> ArrayCommand {
        ArrayCommand::AttachInLifecycle {
            epoch: self.epoch,
            lifecycle: self.lifecycles[array].unwrap_or_default(),
        }
    }
}

/// It outlives its caller's timeout, because an array may still commit it.
pub(super) struct LifecycleChange<C> {
    pub lifecycle: Lifecycle,
    pub remaining_arrays: BTreeSet<usize>,
    caller: Option<(C, Timestamp)>,
    renewal_time: Timestamp,
    /// While it is set, the members' requests expire unless an array has committed the change.
    pub is_suspended: bool,
}

impl<C> LifecycleChange<C> {
    pub fn new(lifecycle: Lifecycle, array_count: usize) -> Self {
        Self {
            lifecycle,
            remaining_arrays: (0..array_count).collect(),
            caller: None,
            renewal_time: Timestamp::ZERO,
            is_suspended: false,
        }
    }
}

impl<C> VolumeState<C> {
    /// Starts an attach that begins with the cache array, so that it orders all migrations. An attach whose
    /// condition omits that array only fences: it reads no label, and so runs no operation.
    ///
    /// Until it activates the volume, it writes directly and caches nothing, so that a read verifies the members.
    pub fn with_condition(
        layout: VolumeLayout,
        config: VolumeConfig,
        condition: AttachCondition,
        now: Timestamp,
    ) -> Self {
        let mut arrays = [layout.cache_array()].into_iter().chain(0..layout.home_count());
        let array =
            arrays.find(|&array| condition.lifecycles[array].is_some()).expect("an array has answered");
        let mut state = Self::new(layout, config.clone(), now);
        state.apply_config(VolumeConfig {
            read_cache_sectors: 0,
            keep_volume_in_memory: false,
            write_routing: WriteRouting::AlwaysDirect,
            ..config.clone()
        });
        state.serving_config = Some(config);
        state.commands = [(array, condition.create_command(array))].into();
        (state.attach.first_array, state.attach.condition) = (Some(array), Some(condition));
        state
    }

    /// Like [`Self::with_condition`], but it skips each line whose label is lost, and the whole cache array if `condition`
    /// omits that. So any sector may read as an older value, and the caller must treat every one as unverified.
    pub fn for_salvage(
        layout: VolumeLayout,
        config: VolumeConfig,
        condition: AttachCondition,
        now: Timestamp,
    ) -> Self {
        let mut state = Self::with_condition(layout, config, condition, now);
        state.attach.labels.is_salvage = true;
        if state.is_cache_skipped() {
            // The cache array counts as empty. Its writer gets no command, and so reports nothing.
            state.attach.labels.unread_line_count = 0;
            state.arrays[state.layout.cache_array()].is_attached = true;
        }
        state
    }

    pub(super) fn is_cache_skipped(&self) -> bool {
        self.attach.labels.is_salvage && self.get_first_array() != self.layout.cache_array()
    }

    /// The read cache must be empty.
    pub(super) fn apply_config(&mut self, config: VolumeConfig) {
        self.sectors.set_retention(&self.layout, &config);
        // A write that follows an open read may be forgotten from now on.
        self.bulk_reads.cancel_batches(BulkPurpose::Preload);
        self.preload.reset_cursors(&self.layout, &config);
        self.config = config;
    }

    /// Returns an array that has yet to confirm the attach's condition.
    pub(super) fn find_unconfirmed_array(&self) -> Option<usize> {
        let lifecycles = &self.attach.condition.as_ref()?.lifecycles;
        (0..self.arrays.len()).find(|&array| lifecycles[array].is_some() && !self.arrays[array].is_attached)
    }

    /// Each array commits the change only while this writer owns it, and the one that attached first goes first.
    pub(super) fn start_lifecycle_change(
        &mut self,
        lifecycle: Lifecycle,
        deadline: Option<Timestamp>,
        context: C,
    ) {
        if let Err(error) = self.check_lifecycle_change(lifecycle) {
            return self.push_completion(context, Err(error));
        }
        let change =
            self.lifecycle_change.get_or_insert(LifecycleChange::new(lifecycle, self.layout.array_count()));
        change.caller =
            Some((context, deadline.unwrap_or(self.now.saturating_add(self.config.operation_timeout))));
        self.request_lifecycle_change();
    }

    /// Returns the change that at least one array has committed, and so cannot be withdrawn.
    pub(super) fn get_committed_change(&self) -> Option<&LifecycleChange<C>> {
        self.lifecycle_change.as_ref().filter(|change| change.remaining_arrays.len() < self.arrays.len())
    }

    pub(super) fn get_lifecycle_renewal_time(&self) -> Option<Timestamp> {
        let awaited = self.lifecycle_change.as_ref().filter(|change| change.caller.is_some());
        let change = awaited.or(self.get_committed_change())?;
        (!matches!(self.status, VolumeStatus::Failed(_))).then_some(change.renewal_time)
    }

    fn request_lifecycle_change(&mut self) {
        // An active home of an importing volume could serve writes that a repeated copy would replace.
        let arrays = (self.get_committed_change())
            .map_or_else(|| [self.get_first_array()].into(), |change| change.remaining_arrays.clone());
        let Some(change) = &mut self.lifecycle_change else { return };
        change.renewal_time = self.now.saturating_add(RENEWAL_INTERVAL);
        if change.is_suspended && change.remaining_arrays.len() == self.arrays.len() {
            return;
        }
        let command = ArrayCommand::ChangeLifecycle(change.lifecycle);
        self.commands.extend(arrays.into_iter().map(|array| (array, command.clone())));
    }

    fn get_first_array(&self) -> usize {
        self.attach.first_array.unwrap_or(self.layout.cache_array())
    }

    fn check_lifecycle_change(&self, lifecycle: Lifecycle) -> Result<(), VolumeError> {
        if let VolumeStatus::Failed(error) = &self.status {
            return Err(error.clone());
        }
        if let Some(change) = &self.lifecycle_change {
            let is_repetition = change.lifecycle == lifecycle && change.caller.is_none();
            return is_repetition.then_some(()).ok_or(VolumeError::Overloaded(Overload::LifecycleChange));
        }
        Ok(())
    }

    pub(super) fn handle_lifecycle_changed(&mut self, array: usize) {
        let is_first = self.get_committed_change().is_none();
        let Some(change) = &mut self.lifecycle_change else { return };
        change.remaining_arrays.remove(&array);
        if !self.has_awaited_array() {
            self.finish_lifecycle_change();
        } else if is_first {
            self.fail_operations_if_retiring();
            self.request_lifecycle_change();
        }
    }

    /// A retirement that the cache array has committed waits for no home that is lost, or that has answered neither
    /// the survey nor the attach.
    fn has_awaited_array(&self) -> bool {
        let Some(change) = &self.lifecycle_change else { return false };
        let cache = self.layout.cache_array();
        let is_absent = |array: usize| {
            let is_surveyed =
                self.attach.condition.as_ref().is_none_or(|condition| condition.lifecycles[array].is_some());
            self.is_permanently_unavailable(array) || !(is_surveyed || self.arrays[array].is_attached)
        };
        let mut arrays = change.remaining_arrays.iter();
        arrays.any(|&array| array == cache || !change.lifecycle.is_retired() || !is_absent(array))
    }

    fn finish_lifecycle_change(&mut self) {
        self.complete_lifecycle_call(Ok(Outcome::LifecycleChanged));
        let Some(LifecycleChange { lifecycle, .. }) = self.lifecycle_change else { return };
        if lifecycle.is_retired() {
            self.fail_volume(InvalidArgument::InactiveVolume { lifecycle }.into());
        } else if let Some(config) = self.serving_config.take_if(|_| lifecycle == Lifecycle::Active) {
            self.apply_config(config);
        }
        self.lifecycle_change = None;
    }

    pub(super) fn get_lifecycle_deadline(&self) -> Option<Timestamp> {
        Some(self.lifecycle_change.as_ref()?.caller.as_ref()?.1)
    }

    pub(super) fn expire_lifecycle_change(&mut self) {
        if self.get_lifecycle_deadline().is_some_and(|deadline| deadline <= self.now) {
            self.withdraw_lifecycle_call();
        }
        if self.get_lifecycle_renewal_time().is_some_and(|time| time <= self.now) {
            self.request_lifecycle_change();
        }
    }

    /// Ends the caller's wait. Unless an array has committed the change, the members' requests then expire.
    pub(super) fn withdraw_lifecycle_call(&mut self) {
        let Some(change) = self.lifecycle_change.as_ref().filter(|change| change.caller.is_some()) else {
            return;
        };
        let first_array = self.get_first_array();
        let array = change.remaining_arrays.get(&first_array).or(change.remaining_arrays.first());
        let array = *array.expect("a change without remaining arrays has finished");
        // No signer attaches or confirms without the cache array, so a lost home need not retire.
        let has_changed_cache = self.layout.cache_array() != array;
        let has_changed_required_arrays = (self.attach.condition.as_ref()).is_some_and(|condition| {
            change.remaining_arrays.iter().all(|&array| condition.lifecycles[array].is_none())
        });
        if change.lifecycle.is_retired() && (has_changed_cache || has_changed_required_arrays) {
            return self.finish_lifecycle_change();
        }
        let cause = self.get_reported_cause(array).unwrap_or_else(|| self.describe_timeout(array));
        self.complete_lifecycle_call(Err(VolumeError::OutcomeUnknown(UnknownCause::Timeout(cause))));
    }

    pub(super) fn complete_lifecycle_call(&mut self, result: Result<Outcome, VolumeError>) {
        if let Some((context, _)) = self.lifecycle_change.as_mut().and_then(|change| change.caller.take()) {
            self.push_completion(context, result);
        }
    }
}
