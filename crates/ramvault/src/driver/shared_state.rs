//! Everything behind the driver's lock: the volume's state machine, its queues and its lifecycle.

use std::mem;
use std::time::Duration;

use futures_channel::oneshot;
use ramvault_protocol::volume::{Body, Operation, Outcome, VolumeError, VolumeState, VolumeStatus};
use ramvault_protocol::{ArrayCommand, Epoch, Timestamp};

use super::inbox::{BatchPolicy, Inbox};
use super::signal::WorkerSignal;
use super::{Instructions, TIMER_WORKER};
use crate::body_reserve::BodyReserve;
use crate::metrics::Metrics;
use crate::operation::OutcomeSender;
use crate::{ArrayName, ConnectionFailures, Error, UnavailableCause};

/// How long close waits for write-back. The next signer writes back whatever remains.
const CLOSE_WRITE_BACK_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) type AttachSender = oneshot::Sender<Result<Epoch, Error>>;

/// The context of one operation in the `VolumeState`.
pub(super) struct Request {
    pub sender: OutcomeSender,
    pub submit_time: Timestamp,
}

/// An operation, or the error that its validation returned.
pub(super) type Submission = (Result<Operation, Error>, Request);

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
    pub submissions: Vec<Submission>,
    /// By array.
    pub links: Vec<ArrayLinks>,
    /// The worker of each array.
    array_workers: Vec<usize>,
    /// By worker.
    inboxes: Vec<Inbox>,
    /// Workers whose inbox has become notified in this lock hold.
    workers_to_notify: Vec<usize>,
    /// The deadline that the timer worker knows.
    timer_deadline: Timestamp,
    phase: Phase,
    running_worker_count: usize,
    has_worker_failed: bool,
    attach_sender: Option<AttachSender>,
    close_senders: Vec<oneshot::Sender<()>>,
}

/// The outputs of one lock hold that are too slow to perform under the lock.
#[derive(Default)]
pub(super) struct Effects {
    workers_to_notify: Vec<usize>,
    completions: Vec<(OutcomeSender, Result<Outcome, Error>)>,
    attach_completion: Option<(AttachSender, Result<Epoch, Error>)>,
    released_bodies: Vec<Body>,
}

impl Effects {
    pub fn perform(&mut self, signals: &[WorkerSignal], body_reserve: &BodyReserve) {
        self.workers_to_notify.drain(..).for_each(|worker| signals[worker].notify());
        body_reserve.recycle_bodies(&mut self.released_bodies);
        // A send fails only if the caller has dropped its future.
        for (sender, result) in self.completions.drain(..) {
            let _ = sender.send(result);
        }
        if let Some((sender, result)) = self.attach_completion.take() {
            let _ = sender.send(result);
        }
    }
}

impl SharedState {
    pub fn new(volume: VolumeState<Request>, array_workers: Vec<usize>, attach_sender: AttachSender) -> Self {
        let worker_count = array_workers.iter().max().map_or(0, |last| last + 1);
        Self {
            volume: Some(volume),
            metrics: Metrics::default(),
            submissions: Vec::new(),
            links: vec![ArrayLinks::default(); array_workers.len()],
            inboxes: (0..worker_count).map(|_| Inbox::new(array_workers.len())).collect(),
            array_workers,
            workers_to_notify: Vec::new(),
            timer_deadline: Timestamp::MAX,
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

    pub fn apply_submissions(&mut self, now: Timestamp, effects: &mut Effects) {
        let mut submissions = mem::take(&mut self.submissions);
        for (operation, request) in submissions.drain(..) {
            match (self.get_open_volume(), operation) {
                (Ok(volume), Ok(operation)) => volume.submit(now, operation, request),
                (Err(error), _) | (_, Err(error)) => {
                    self.metrics.record_error(&error);
                    effects.completions.push((request.sender, Err(error)));
                }
            }
        }
        self.submissions = submissions;
    }

    pub fn collect_effects(&mut self, now: Timestamp, effects: &mut Effects) {
        self.advance_close(now);
        while let Some(completion) = self.volume.as_mut().and_then(VolumeState::poll_completion) {
            let Request { sender, submit_time } = completion.context;
            if let Ok(outcome) = &completion.result {
                self.metrics.record_success(outcome, now.saturating_sub(submit_time));
            }
            effects.completions.push((sender, completion.result.map_err(|error| self.report_error(error))));
        }
        while let Some((array, command)) = self.volume.as_mut().and_then(VolumeState::poll_command) {
            let worker = self.array_workers[array];
            let policy = self.get_batch_policy(worker);
            if self.inboxes[worker].push_command(now, array, command, policy) {
                self.notify_worker(worker);
            }
        }
        if let Some(volume) = &mut self.volume {
            volume.take_released_bodies(&mut effects.released_bodies);
        }
        if self.get_deadline().is_some_and(|deadline| deadline < self.timer_deadline) {
            self.notify_worker(TIMER_WORKER);
        }
        if self.attach_sender.is_some() {
            effects.attach_completion = self.take_attach_completion();
        }
        effects.workers_to_notify.append(&mut self.workers_to_notify);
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

    fn get_batch_policy(&self, worker: usize) -> BatchPolicy {
        let Some(volume) = &self.volume else { return BatchPolicy::IMMEDIATE };
        let layout = volume.get_layout();
        let policy = BatchPolicy::for_home(volume.get_open_operation_count(), layout.home_count());
        let is_cache_worker = layout.cache_array().is_some_and(|cache| self.array_workers[cache] == worker);
        if is_cache_worker { policy.for_confirmation() } else { policy }
    }

    fn notify_worker(&mut self, worker: usize) {
        if !mem::replace(&mut self.inboxes[worker].is_notified, true) {
            self.workers_to_notify.push(worker);
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        let volume_deadline = self.volume.as_ref()?.poll_timeout();
        match self.phase {
            Phase::WritingBack { deadline } => {
                Some(volume_deadline.map_or(deadline, |other| other.min(deadline)))
            }
            _ => volume_deadline,
        }
    }

    pub fn take_commands(
        &mut self,
        now: Timestamp,
        worker: usize,
        commands: &mut Vec<(usize, ArrayCommand)>,
    ) -> Instructions {
        let policy = self.get_batch_policy(worker);
        let mut deadline = self.inboxes[worker].take_commands(now, policy, commands);
        if worker == TIMER_WORKER {
            self.timer_deadline = self.get_deadline().unwrap_or(Timestamp::MAX);
            deadline = deadline.min(self.timer_deadline);
        }
        Instructions { is_stopping: self.phase == Phase::Stopping, deadline }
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
            self.stop_workers();
        }
    }

    fn stop_workers(&mut self) {
        self.phase = Phase::Stopping;
        (0..self.inboxes.len()).for_each(|worker| self.notify_worker(worker));
    }

    /// Returns the state machine, whose drop cancels any open operation, and the calls to `close`
    /// that have now succeeded.
    pub fn record_worker_exit(
        &mut self,
        has_failed: bool,
    ) -> (Option<VolumeState<Request>>, Vec<oneshot::Sender<()>>) {
        self.running_worker_count -= 1;
        self.has_worker_failed |= has_failed;
        self.stop_workers();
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
