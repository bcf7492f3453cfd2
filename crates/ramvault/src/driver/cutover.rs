//! Holds calls during an online migration's cutover, and then passes them to the new volume in order.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;
use ramvault_protocol::volume::{MigratedValues, Operation, VolumeStatus};
use ramvault_protocol::{Lifecycle, Timestamp};

use super::call::{Call, Input, Request};
use super::memory_watch::MemoryWatch;
use super::owner::Owner;
use super::{Driver, mailbox};
use crate::operation::{OutcomeReceiver, OutcomeSender};
use crate::{Error, InvalidArgument};

pub(super) enum MigrationInput {
    /// It is never held, and does not count as a call.
    Operation(Operation, OutcomeSender),
    /// The sender is dropped when the volume thread has passed on its last call.
    HandOver(Arc<Driver>, oneshot::Sender<()>),
    /// From the predecessor, before its first call.
    AdoptValues(Box<MigratedValues>),
}

/// `Driver::admit_call` bounds the held calls, which still count as open.
#[derive(Default)]
pub(super) struct Cutover {
    /// By sequence number.
    held_inputs: BTreeMap<u64, Input>,
    deadlines: BTreeSet<(Timestamp, u64)>,
    next_sequence_number: u64,
    hand_over_sender: Option<oneshot::Sender<()>>,
}

impl Cutover {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    fn hold_input(&mut self, input: Input, deadline: Option<Timestamp>) {
        self.held_inputs.insert(self.next_sequence_number, input);
        self.deadlines.extend(deadline.map(|deadline| (deadline, self.next_sequence_number)));
        self.next_sequence_number += 1;
    }

    fn take_inputs(&mut self) -> impl Iterator<Item = Input> + use<> {
        self.deadlines.clear();
        mem::take(&mut self.held_inputs).into_values()
    }
}

impl Driver {
    pub fn submit_for_migration(&self, operation: Operation) -> OutcomeReceiver {
        let (sender, receiver) = oneshot::channel();
        self.send_input(Input::Migration(MigrationInput::Operation(operation, sender)));
        receiver
    }

    /// Makes `successor` serve every held and later call. The export must be frozen.
    pub async fn hand_over(&self, successor: Arc<Self>) {
        let (sender, receiver) = oneshot::channel();
        self.send_input(Input::Migration(MigrationInput::HandOver(successor, sender)));
        receiver.await.ok();
    }

    pub fn has_handed_over(&self) -> bool {
        self.successor.get().is_some()
    }

    pub(super) fn forward_input(&self, input: Input, successor: &Self) {
        match input {
            Input::Call { call, deadline, .. } => {
                successor.send_call(call, deadline.map(|deadline| self.clock_origin + deadline));
            }
            // No update was open at the cutover, so this one has timed out. An expired call gets that error.
            Input::FinishUpdate { sender, .. } => {
                let call = Call::Operation(Ok(Operation::Read { sector: 0 }), sender);
                successor.send_call(call, Some(self.clock_origin));
            }
            Input::Close(..) => successor.send_input(input),
            // `Closed` would tell a scan's caller that its `Volume` no longer serves.
            Input::Migration(input) => {
                let lifecycle = Lifecycle::Retired { successor: self.successor_id.get().copied() };
                input.refuse(Error::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle }));
            }
            Input::CancelUpdate(_)
            | Input::WaitFenced { .. }
            | Input::OffersFinished { .. }
            | Input::KeepVolume(_) => {}
        }
    }
}

impl MigrationInput {
    pub fn refuse(self, error: Error) {
        if let Self::Operation(_, sender) = self {
            drop(sender.send(Err(error)));
        }
    }
}

impl Owner {
    /// Call instead of `apply_input` while the volume holds calls.
    pub fn hold_or_apply_input(&mut self, now: Timestamp, input: Input) {
        // The successor knows nothing of this volume's plaintext, and a close must not overtake an erasure.
        let needs_wipe = matches!(
            input,
            Input::Call { call: Call::Operation(Ok(Operation::WaitErased { .. }), _), .. } | Input::Close(..)
        );
        if let Some(successor) = self.driver.successor.get().filter(|_| !needs_wipe || self.volume.is_wiped())
        {
            if let Input::Call { call, .. } = &input {
                self.admitted_count += self.driver.compute_weight(call);
            }
            return self.driver.forward_input(input, successor);
        }
        let has_retired = matches!(self.volume.get_status(), VolumeStatus::Failed(_));
        match input {
            Input::Call { call, submit_time, deadline } => {
                // The call keeps this deadline, so that its timeout does not restart when it is released.
                let deadline = deadline.or(Some(submit_time + self.volume.get_config().operation_timeout));
                self.cutover.hold_input(Input::Call { call, submit_time, deadline }, deadline);
            }
            Input::Close(..) => self.cutover.hold_input(input, None),
            Input::FinishUpdate { .. } if has_retired => self.cutover.hold_input(input, None),
            _ => self.apply_input(now, input),
        }
    }

    pub fn apply_migration_input(&mut self, now: Timestamp, input: MigrationInput) {
        match input {
            _ if self.is_closing() => input.refuse(Error::Closed),
            MigrationInput::Operation(operation, sender) => {
                self.volume.record_input_delay(Duration::ZERO);
                self.volume.submit(now, operation, Request::Migration(sender));
                self.release_held_inputs(now);
            }
            MigrationInput::HandOver(successor, sender) => {
                if let Some(values) = self.volume.take_migrated_values() {
                    successor.send_input(Input::Migration(MigrationInput::AdoptValues(values)));
                }
                assert!(self.volume.is_holding_calls() && self.driver.successor.set(successor).is_ok());
                self.cutover.hand_over_sender = Some(sender);
                self.forward_held_inputs(now);
            }
            MigrationInput::AdoptValues(values) => {
                // The target may not have fitted beside the source, whose memory it now takes over.
                if values.has_whole_volume() && !self.volume.get_config().keep_volume_in_memory {
                    self.memory_watch.iter().for_each(MemoryWatch::report_kept_volume);
                }
                self.volume.adopt_migrated_values(values);
            }
        }
    }

    fn forward_held_inputs(&mut self, now: Timestamp) {
        self.cutover.take_inputs().for_each(|input| self.hold_or_apply_input(now, input));
    }

    /// Refuses the held calls that have timed out, and starts the others if the volume no longer holds calls.
    pub fn release_held_inputs(&mut self, now: Timestamp) {
        while let Some(&(_, number)) = self.cutover.deadlines.first().filter(|entry| entry.0 <= now) {
            self.cutover.deadlines.pop_first();
            if let Some(input) = self.cutover.held_inputs.remove(&number) {
                self.apply_input(now, input);
            }
        }
        if !self.cutover.held_inputs.is_empty() && !self.volume.is_holding_calls() {
            self.cutover.take_inputs().for_each(|input| self.apply_input(now, input));
        } else if self.has_wiped_after_hand_over() {
            self.forward_held_inputs(now);
        }
    }

    fn has_wiped_after_hand_over(&self) -> bool {
        self.cutover.hand_over_sender.is_some() && self.volume.is_wiped()
    }

    /// Callers turn to the successor only once `mailbox` is closed, so none overtakes a call that is still in it.
    pub fn finish_hand_over(&self, mailbox: &mailbox::Receiver<Input>) -> bool {
        self.has_wiped_after_hand_over() && self.deliveries.open_job_count == 0 && mailbox.close_if_empty()
    }
}
