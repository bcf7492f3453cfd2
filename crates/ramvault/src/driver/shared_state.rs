//! Everything behind the driver's lock: the volume's state machine, its queues and its lifecycle.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;
use ramvault_protocol::volume::{Outcome, VolumeError, VolumeState, VolumeStatus};
use ramvault_protocol::{ArrayCommand, Epoch, Timestamp};

use super::erasure_barrier::ErasureBarrier;
use super::inputs::{Inputs, Request, Submission};
use super::results::{AttachSender, Results};
use crate::metrics::Metrics;
use crate::{ArrayName, ConnectionFailures, Error, UnavailableCause};

/// How long close waits for write-back. The next signer writes back whatever remains.
const CLOSE_WRITE_BACK_TIMEOUT: Duration = Duration::from_secs(1);
/// What one prefetch loads must stay in the first-level cache.
const PREFETCH_CHUNK_LENGTH: usize = 32;

/// One array's sessions, as its worker last reported them.
#[derive(Clone, Default)]
pub(super) struct ArrayLinks {
    pub connected_count: usize,
    pub failures: ConnectionFailures,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// New operations are refused, and the open ones finish or time out.
    Draining,
    WritingBack {
        deadline: Timestamp,
    },
    /// The workers exit.
    Stopping,
}

pub(super) struct SharedState {
    /// `None` once a worker has exited.
    pub volume: Option<VolumeState<Request>>,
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
    phase: Phase,
    running_worker_count: usize,
    has_worker_failed: bool,
    attach_sender: Option<AttachSender>,
    close_senders: Vec<oneshot::Sender<()>>,
}

impl SharedState {
    pub fn new(volume: VolumeState<Request>, array_workers: Vec<usize>, attach_sender: AttachSender) -> Self {
        let worker_count = array_workers.iter().max().map_or(0, |last| last + 1);
        Self {
            volume: Some(volume),
            metrics: Metrics::default(),
            inputs: Inputs::default(),
            links: vec![ArrayLinks::default(); array_workers.len()],
            commands: vec![Vec::new(); worker_count],
            array_workers,
            last_handoff_worker: 0,
            timer_deadline: Timestamp::MAX,
            erasure_barrier: Arc::default(),
            phase: Phase::Open,
            running_worker_count: worker_count,
            has_worker_failed: false,
            attach_sender: Some(attach_sender),
            close_senders: Vec::new(),
        }
    }

    pub fn get_open_volume(&mut self) -> Result<&mut VolumeState<Request>, Error> {
        if self.phase != Phase::Open {
            return Err(self.create_closed_error());
        }
        self.volume.as_mut().ok_or(Error::Closed)
    }

    pub fn create_closed_error(&self) -> Error {
        if self.has_worker_failed { Error::from_thread_failure() } else { Error::Closed }
    }

    /// Counts `error`, and adds what the transport knows about its cause.
    pub fn report_error(&mut self, error: VolumeError) -> Error {
        let mut error = Error::from(error);
        if let Error::Unavailable { cause, connection_failures } = &mut error
            && let UnavailableCause::Array { array, .. } | UnavailableCause::AttachTimeout { array, .. } =
                cause
        {
            let index = match *array {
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
                None => self.create_closed_error(),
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
        self.advance_close(now);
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

    fn take_attach_completion(&mut self) -> Option<(AttachSender, Result<Epoch, Error>)> {
        let result = match self.volume.as_ref().map(|volume| volume.get_status().clone()) {
            Some(VolumeStatus::Attaching) => return None,
            Some(VolumeStatus::Serving { epoch }) => Ok(epoch),
            Some(VolumeStatus::Failed(error)) => Err(self.report_error(error)),
            None => Err(self.create_closed_error()),
        };
        Some((self.attach_sender.take()?, result))
    }

    pub fn is_stopping(&self) -> bool {
        self.phase == Phase::Stopping
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let volume_deadline = self.volume.as_ref()?.poll_timeout();
        match self.phase {
            Phase::WritingBack { deadline } => {
                Some(volume_deadline.map_or(deadline, |other| other.min(deadline)))
            }
            _ => volume_deadline,
        }
    }

    pub fn start_close(&mut self) -> oneshot::Receiver<()> {
        if self.phase == Phase::Open {
            self.phase = Phase::Draining;
        }
        let (sender, receiver) = oneshot::channel();
        if self.running_worker_count > 0 {
            self.close_senders.push(sender);
        } else if !self.has_worker_failed {
            let _ = sender.send(());
        }
        receiver
    }

    fn advance_close(&mut self, now: Timestamp) {
        let (Some(volume), Phase::Draining | Phase::WritingBack { .. }) = (&mut self.volume, self.phase)
        else {
            return;
        };
        if self.phase == Phase::Draining && volume.get_open_operation_count() == 0 {
            volume.start_write_back(now);
            self.phase = Phase::WritingBack { deadline: now + CLOSE_WRITE_BACK_TIMEOUT };
        }
        let is_serving = matches!(volume.get_status(), VolumeStatus::Serving { .. });
        if matches!(self.phase, Phase::WritingBack { deadline } if !is_serving || volume.is_idle() || deadline <= now)
        {
            self.phase = Phase::Stopping;
        }
    }

    /// The workers then exit, which fails the open operations.
    pub fn record_sender_failure(&mut self) {
        (self.has_worker_failed, self.phase) = (true, Phase::Stopping);
    }

    /// Returns the state machine, whose drop cancels any open operation, and the calls to `close`
    /// that have now succeeded.
    pub fn record_worker_exit(
        &mut self,
        has_failed: bool,
    ) -> (Option<VolumeState<Request>>, Vec<oneshot::Sender<()>>) {
        self.running_worker_count -= 1;
        self.has_worker_failed |= has_failed;
        self.phase = Phase::Stopping;
        if let Some(volume) = &self.volume {
            self.metrics.0.set_volume_counters(volume.get_counters());
        }
        let mut close_senders = Vec::new();
        if self.running_worker_count == 0 {
            self.links.fill(ArrayLinks::default());
            close_senders = mem::take(&mut self.close_senders);
            close_senders.retain(|_| !self.has_worker_failed);
        }
        (self.volume.take(), close_senders)
    }
}
