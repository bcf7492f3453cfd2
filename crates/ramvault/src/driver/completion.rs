//! Turns the volume's completions into answers and metrics.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, PoisonError};

use ramvault_protocol::Timestamp;
use ramvault_protocol::volume::{Completion, OperationId, Outcome, SectorValue, VolumeError, VolumeStatus};

use super::UpdateLock;
use super::call::{Answer, Request, UpdateInputSender};
use super::owner::{Arrays, Owner};
use crate::{ArrayName, Error};

impl Owner {
    /// Also runs the functions of `update_many`. Each passes its locks to the next, so a whole queue joins one entry.
    pub fn collect_completions(&mut self, now: Timestamp) {
        while let Some(Completion { context, result }) = self.volume.poll_completion() {
            match (context, result) {
                (Request::Outcome { sender, submit_time }, Ok(outcome)) => {
                    self.metrics.record_success(&outcome, now.saturating_sub(submit_time));
                    self.deliveries.next.answers.push(Answer::Outcome(sender, Ok(outcome)));
                }
                (Request::Migration(sender), result) => {
                    let result = result.map_err(|error| self.explain_error(error.into()));
                    self.deliveries.next.answers.push(Answer::Outcome(sender, result));
                }
                (Request::Outcome { sender, .. } | Request::UpdateMany { sender, .. }, Err(error)) => {
                    let error = self.report_error(error.into());
                    self.deliveries.next.answers.push(Answer::Outcome(sender, Err(error)));
                }
                (Request::UpdateInput { id, sender }, Ok(Outcome::UpdateReady(value))) => {
                    self.answer_update_input(sender, Ok((value, id)));
                }
                (Request::UpdateInput { sender, .. }, Err(error)) => {
                    self.answer_update_input(sender, Err(error))
                }
                (
                    Request::UpdateMany { id, function, sender, submit_time },
                    Ok(Outcome::UpdateManyReady(values)),
                ) => match function(values) {
                    Ok(decisions) => {
                        let request = Request::Outcome { sender, submit_time };
                        // The functions so far may have taken until a deadline.
                        self.volume.finish_update_many(self.driver.get_time(), id, decisions, request);
                    }
                    Err(error) => {
                        self.volume.cancel_update(now, id);
                        let error = self.report_error(error);
                        self.deliveries.next.answers.push(Answer::Outcome(sender, Err(error)));
                    }
                },
                (_, Ok(outcome)) => unreachable!("an update's input is {outcome:?}"),
            }
        }
    }

    pub fn answer_update_input(
        &mut self,
        UpdateInputSender { channel, driver }: UpdateInputSender,
        input: Result<(SectorValue, OperationId), VolumeError>,
    ) {
        // After a migration, the call is from the first driver.
        let driver = if Arc::ptr_eq(&driver, &self.driver) { driver } else { Arc::clone(&self.driver) };
        let input = match input {
            Ok((value, id)) => Ok((value, UpdateLock { driver, id: Some(id) })),
            Err(error) => Err(self.report_error(error.into())),
        };
        self.deliveries.next.answers.push(Answer::UpdateInput(channel, input));
    }

    /// Counts and explains `error`.
    pub fn report_error(&mut self, error: Error) -> Error {
        self.metrics.record_error(&error);
        self.explain_error(error)
    }

    /// Adds what the transport knows about the cause of `error`.
    pub fn explain_error(&self, mut error: Error) -> Error {
        if let Error::Unavailable { cause, connection_failures } = &mut error {
            let index = match cause.get_array() {
                ArrayName::Home(index) => index,
                ArrayName::Cache => self.links.len() - 1,
            };
            *connection_failures = self.links[index].failures.clone();
        }
        error
    }

    /// A caller that has its answer finds its slot free and its operation counted.
    pub fn deliver_answers(&mut self, arrays: &mut impl Arrays) {
        self.volume.take_released_bodies(&mut self.deliveries.next.released_bodies);
        let open_weight = self.volume.get_open_weight();
        if open_weight != self.admitted_count {
            self.driver.admitted_count.fetch_add(open_weight.wrapping_sub(self.admitted_count), SeqCst);
            self.admitted_count = open_weight;
        }
        if let Some(watch) = self.memory_watch.as_mut().filter(|_| self.volume.is_serving_callers()) {
            watch.start();
        }
        let estimate = self.volume.update_delay_estimate(self.driver.admitted_count.load(SeqCst));
        self.driver.delay_estimate.store(estimate);
        self.publish_metrics(self.volume.get_open_operation_count());
        self.deliveries.flush(|delivery| arrays.start_delivery(delivery));
        if *self.volume.get_status() != VolumeStatus::Attaching
            && let Some(sender) = self.attach_sender.take()
        {
            if let Some(state) = self.volume.get_backup_state() {
                self.driver.backup_state.get_or_init(|| state.clone());
            }
            drop(sender.send(match self.volume.get_status().clone() {
                VolumeStatus::Failed(error) => Err(self.report_error(error.into())),
                status => Ok(status),
            }));
        }
    }

    pub fn publish_metrics(&mut self, open_count: usize) {
        let snapshot = &mut self.metrics.0;
        snapshot.set_volume_counters(self.volume.get_counters());
        snapshot.connected_member_count = self.links.iter().map(|links| links.connected_count as u64).sum();
        snapshot.open_operation_count = open_count as u64;
        snapshot.dirty_line_count = self.volume.get_dirty_count() as u64;
        snapshot.unloaded_sector_count = self.volume.get_unloaded_count();
        snapshot.unrestored_sector_count = self.volume.get_unrestored_count();
        snapshot.only_copy_sector_count =
            self.volume.get_only_copy_count() + self.offers.get_copy_count() + self.offers.refused_count;
        snapshot.backfill_sector_count = self.volume.get_backfill_count();
        snapshot.is_fenced =
            matches!(self.volume.get_status(), VolumeStatus::Failed(_)) && !self.volume.is_holding_calls();
        self.driver.metrics.lock().unwrap_or_else(PoisonError::into_inner).clone_from(&self.metrics);
    }
}
