//! Everything behind the driver's lock: the volume's state machine and its queues.

use std::mem;
use std::sync::Arc;

use ramvault_protocol::volume::{Outcome, VolumeError, VolumeState, VolumeStatus};
use ramvault_protocol::{ArrayCommand, Timestamp};

use super::erasure_barrier::ErasureBarrier;
use super::inputs::{Inputs, Request, Submission};
use super::lifecycle::{CloseSender, Lifecycle};
use super::results::{AttachSender, Results};
use crate::metrics::Metrics;
use crate::{ArrayName, ConnectionFailures, Error};

/// What one prefetch loads must stay in the first-level cache.
const PREFETCH_CHUNK_LENGTH: usize = 32;

/// One array's sessions, as its worker last reported them.
#[derive(Clone, Default)]
pub(super) struct ArrayLinks {
    pub connected_count: usize,
    pub failures: ConnectionFailures,
}

pub(super) struct SharedState {
    /// `None` once a worker has exited.
    pub volume: Option<VolumeState<Request>>,
    pub lifecycle: Lifecycle,
    pub metrics: Metrics,
    /// Empty between lock holds.
    pub inputs: Inputs,
    /// By array.
    pub links: Vec<ArrayLinks>,
    /// By worker, and empty between lock holds.
    pub commands: Vec<Vec<(usize, ArrayCommand)>>,
    /// The deadline that the timer worker knows.
    pub timer_deadline: Timestamp,
    /// The worker that was last left some results.
    pub last_handoff_worker: usize,
    /// The worker of each array.
    array_workers: Vec<usize>,
    erasure_barrier: Arc<ErasureBarrier>,
    attach_sender: Option<AttachSender>,
}

impl SharedState {
    pub fn new(volume: VolumeState<Request>, array_workers: Vec<usize>, attach_sender: AttachSender) -> Self {
        let worker_count = array_workers.iter().max().map_or(0, |last| last + 1);
        Self {
            volume: Some(volume),
            lifecycle: Lifecycle::new(worker_count),
            metrics: Metrics::default(),
            inputs: Inputs::default(),
            links: vec![ArrayLinks::default(); array_workers.len()],
            commands: vec![Vec::new(); worker_count],
            array_workers,
            last_handoff_worker: 0,
            timer_deadline: Timestamp::MAX,
            erasure_barrier: Arc::default(),
            attach_sender: Some(attach_sender),
        }
    }

    pub fn get_open_volume(&mut self) -> Result<&mut VolumeState<Request>, Error> {
        self.volume
            .as_mut()
            .filter(|_| self.lifecycle.is_open())
            .ok_or_else(|| self.lifecycle.create_closed_error())
    }

    /// Counts `error`, and adds what the transport knows about its cause.
    pub fn report_error(&mut self, error: VolumeError) -> Error {
        let mut error = Error::from(error);
        if let Error::Unavailable { cause, connection_failures } = &mut error {
            let index = match cause.get_array() {
                ArrayName::Home(index) => index,
                ArrayName::Cache => self.links.len() - 1,
            };
            *connection_failures = self.links[index].failures.clone();
        }
        self.metrics.record_error(&error);
        error
    }

    pub fn apply_inputs(&mut self, now: Timestamp, results: &mut Results) {
        let mut inputs = mem::take(&mut self.inputs);
        if let Some(volume) = &mut self.volume {
            let mut events = inputs.events.drain(..);
            while events.len() > 0 {
                volume.prefetch_events(&events.as_slice()[..events.len().min(PREFETCH_CHUNK_LENGTH)]);
                for (array, event) in events.by_ref().take(PREFETCH_CHUNK_LENGTH) {
                    volume.handle_event(now, array, event);
                }
            }
        }
        inputs.events.clear();
        let mut submissions = inputs.submissions.drain(..);
        while submissions.len() > 0 {
            if let Some(volume) = &self.volume {
                let chunk = submissions.as_slice().iter().take(PREFETCH_CHUNK_LENGTH);
                volume.prefetch_operations(chunk.filter_map(|(submission, _)| submission.get_operation()));
            }
            for (submission, request) in submissions.by_ref().take(PREFETCH_CHUNK_LENGTH) {
                self.apply_submission(now, submission, request, results);
            }
        }
        drop(submissions);
        self.inputs = inputs;
    }

    fn apply_submission(
        &mut self,
        now: Timestamp,
        submission: Submission,
        request: Request,
        results: &mut Results,
    ) {
        let error = match submission {
            Submission::Start(operation) => match (self.get_open_volume(), operation) {
                (Ok(volume), Ok(operation)) => return volume.submit(now, operation, request),
                (Err(error), _) | (_, Err(error)) => error,
            },
            // Also while closing, because the update is an open operation.
            Submission::FinishUpdate(id, decision) => match &mut self.volume {
                Some(volume) => return volume.finish_update(now, id, decision, request),
                None => self.lifecycle.create_closed_error(),
            },
        };
        self.metrics.record_error(&error);
        results.completions.push((request.sender, Err(error)));
    }

    pub fn run_timers(&mut self, now: Timestamp) {
        self.timer_deadline = Timestamp::MAX;
        if let Some(volume) = &mut self.volume {
            volume.handle_timeout(now);
        }
    }

    /// Fills `results` and `commands`.
    pub fn collect_outputs(&mut self, now: Timestamp, results: &mut Results) {
        if let Some(volume) = &mut self.volume {
            self.lifecycle.advance_close(now, volume);
        }
        let mut erasures = Vec::new();
        while let Some(completion) = self.volume.as_mut().and_then(VolumeState::poll_completion) {
            let Request { sender, submit_time } = completion.context;
            if let Ok(outcome) = &completion.result {
                self.metrics.record_success(outcome, now.saturating_sub(submit_time));
            }
            match completion.result.map_err(|error| self.report_error(error)) {
                Ok(Outcome::Erased) => erasures.push(sender),
                result => results.completions.push((sender, result)),
            }
        }
        if let Some(volume) = &mut self.volume {
            while let Some((array, command)) = volume.poll_command() {
                self.commands[self.array_workers[array]].push((array, command));
            }
            volume.take_released_bodies(&mut results.released_bodies);
        }
        if self.attach_sender.is_some() {
            results.attach_completion = self.take_attach_completion();
        }
        if results.len() > 0 || !erasures.is_empty() {
            results.barriers.push(Arc::clone(&self.erasure_barrier));
        }
        if !erasures.is_empty() {
            ErasureBarrier::add_erasures(&mut self.erasure_barrier, erasures);
        }
    }

    fn take_attach_completion(&mut self) -> Option<(AttachSender, Result<VolumeStatus, Error>)> {
        let result = match self.volume.as_ref().map(|volume| volume.get_status().clone()) {
            Some(VolumeStatus::Attaching) => return None,
            Some(
                status @ (VolumeStatus::Serving { .. } | VolumeStatus::Probed(_) | VolumeStatus::Surveyed(_)),
            ) => Ok(status),
            Some(VolumeStatus::Failed(error)) => Err(self.report_error(error)),
            None => Err(self.lifecycle.create_closed_error()),
        };
        Some((self.attach_sender.take()?, result))
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        [self.volume.as_ref()?.poll_timeout(), self.lifecycle.get_deadline()].into_iter().flatten().min()
    }

    /// Returns the state machine, whose drop cancels any open operation, and the calls to `close`
    /// that have now succeeded.
    pub fn record_worker_exit(
        &mut self,
        has_failed: bool,
    ) -> (Option<VolumeState<Request>>, Vec<CloseSender>) {
        let close_senders = self.lifecycle.record_worker_exit(has_failed);
        if !self.lifecycle.has_running_workers() {
            self.links.fill(ArrayLinks::default());
        }
        if let Some(volume) = &self.volume {
            self.metrics.0.set_volume_counters(volume.get_counters());
        }
        (self.volume.take(), close_senders)
    }
}
