//! The driver's entry points for a `Volume`'s callers.

use std::sync::atomic::Ordering;

use futures_channel::oneshot;
use ramvault_protocol::volume::{Operation, OperationId, SectorValue, UpdateDecision, VolumeStatus};

use super::inputs::{Request, Submission};
use super::{Driver, lock};
use crate::metrics::Metrics;
use crate::operation::OutcomeReceiver;
use crate::{Error, Overload};

/// Beyond this many queued submissions, a caller waits for the lock and applies them itself.
const MAX_QUEUED_SUBMISSIONS: usize = 8192;

/// The input of an update's function.
pub(crate) enum UpdateInput {
    Ready(SectorValue),
    Pending(OutcomeReceiver),
}

impl Driver {
    pub fn capacity(&self) -> u64 {
        self.layout.capacity()
    }

    /// Submits `operation`, or completes it with the error that its validation returned.
    pub fn submit(&self, operation: Result<Operation, Error>) -> OutcomeReceiver {
        let limit = self.max_open_operations;
        if operation.is_err() || self.open_operation_count.load(Ordering::Relaxed) < limit {
            return self.queue_submission(Submission::Start(operation));
        }
        // Refused here, because the combiner's time is what an overloaded volume lacks.
        self.early_refusal_count.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        let _ = sender.send(Err(Error::Overloaded { cause: Overload::OpenOperations { limit } }));
        receiver
    }

    fn queue_submission(&self, submission: Submission) -> OutcomeReceiver {
        let (request, receiver) = Request::new(self.get_time());
        let mut inputs = lock(&self.inputs);
        inputs.submissions.push((submission, request));
        let queued_count = inputs.submissions.len();
        drop(inputs);
        if queued_count >= MAX_QUEUED_SUBMISSIONS {
            self.apply_input(|_, _| ());
        } else if queued_count == 1 {
            self.request_lock_hold();
        }
        receiver
    }

    pub fn begin_update(&self, sector: u64) -> Result<(OperationId, UpdateInput), Error> {
        self.apply_input(|state, now| {
            let mut receiver = None;
            let create_request = || {
                let (request, value_receiver) = Request::new(now);
                receiver = Some(value_receiver);
                request
            };
            let result = state.get_open_volume()?.begin_update(now, sector, create_request);
            let start = result.map_err(|error| state.report_error(error))?;
            let input = start.value.map(UpdateInput::Ready).or(receiver.map(UpdateInput::Pending));
            Ok((start.id, input.expect("an update without a value has a request")))
        })
    }

    pub fn finish_update(&self, id: OperationId, decision: UpdateDecision) -> OutcomeReceiver {
        self.queue_submission(Submission::FinishUpdate(id, decision))
    }

    pub fn cancel_update(&self, id: OperationId) {
        self.apply_input(|state, now| state.volume.as_mut().map(|volume| volume.cancel_update(now, id)));
    }

    /// The receiver completes when every worker has exited, and is canceled if one failed.
    pub fn start_close(&self) -> oneshot::Receiver<()> {
        self.apply_input(|state, _| state.lifecycle.start_close())
    }

    pub fn get_metrics(&self) -> Metrics {
        let state = lock(&self.state);
        let mut metrics = state.metrics.clone();
        metrics.0.overloaded_count += self.early_refusal_count.load(Ordering::Relaxed);
        metrics.0.connected_member_count = state.links.iter().map(|links| links.connected_count as u64).sum();
        if let Some(volume) = &state.volume {
            metrics.0.set_volume_counters(volume.get_counters());
            metrics.0.open_operation_count = volume.get_open_operation_count() as u64;
            metrics.0.dirty_line_count = volume.get_dirty_count() as u64;
            metrics.0.is_fenced = matches!(volume.get_status(), VolumeStatus::Failed(_));
        }
        metrics
    }
}
