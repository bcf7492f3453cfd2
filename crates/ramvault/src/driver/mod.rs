//! Connects callers, the volume's state machine and the I/O threads.
//!
//! One briefly held lock guards the `VolumeState`. Each array's `ArrayWriter` and sockets belong to
//! one worker thread, so encryption, coding and system calls happen outside that lock, as do waking
//! a task and wiping a sector.

mod array;
mod descriptors;
mod inbox;
mod senders;
mod shared_state;
mod signal;
mod start;
mod worker;

use std::cell::Cell;
use std::fmt;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use futures_channel::oneshot;
use ramvault_protocol::volume::{
    Operation, OperationId, SectorValue, UpdateDecision, VolumeLayout, VolumeStatus,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent, Timestamp};

pub(crate) use self::descriptors::reserve_descriptors;
use self::shared_state::{Effects, Request, SharedState, Submission};
use self::signal::WorkerSignal;
use crate::Error;
use crate::body_reserve::BodyReserve;
use crate::metrics::Metrics;
use crate::operation::OutcomeReceiver;

/// The worker that runs the volume's timers. It serves home arrays, which keeps write-back off the
/// cache array's thread.
const TIMER_WORKER: usize = 0;

/// Beyond this many queued submissions, a caller waits for the lock and applies them itself.
const MAX_QUEUED_SUBMISSIONS: usize = 256;

thread_local! {
    /// Keeps the allocations of `Effects` between operations.
    static REUSABLE_EFFECTS: Cell<Effects> = Cell::default();
}

pub(crate) struct Driver {
    pub body_reserve: BodyReserve,
    clock_origin: Instant,
    layout: VolumeLayout,
    /// Not `parking_lot`'s, whose fair unlock hands the lock to a thread that may wait for a CPU.
    state: Mutex<SharedState>,
    /// Operations that the next holder of `state` submits.
    submissions: Mutex<Vec<Submission>>,
    /// By worker.
    signals: Vec<WorkerSignal>,
}

/// The input of an update's function.
pub(crate) enum UpdateInput {
    Ready(SectorValue),
    Pending(OutcomeReceiver),
}

/// What a worker must do next, besides its commands.
struct Instructions {
    is_stopping: bool,
    /// When the worker must call `exchange` again.
    deadline: Timestamp,
}

impl Driver {
    pub fn capacity(&self) -> u64 {
        self.layout.capacity()
    }

    fn get_time(&self) -> Timestamp {
        self.clock_origin.elapsed()
    }

    /// `ExitGuard` needs the state after a panic, so poisoning is ignored.
    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_submissions(&self) -> MutexGuard<'_, Vec<Submission>> {
        self.submissions.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs `input` under the lock, then performs the state machine's outputs outside it.
    fn apply_input<T>(&self, input: impl FnOnce(&mut SharedState, Timestamp) -> T) -> T {
        self.apply_input_then(input, |_, result| result)
    }

    /// Like `apply_input`, and runs `read_output` in the same lock hold, once the outputs are queued.
    fn apply_input_then<T, U>(
        &self,
        input: impl FnOnce(&mut SharedState, Timestamp) -> T,
        read_output: impl FnOnce(&mut SharedState, T) -> U,
    ) -> U {
        // Taken, not borrowed: a task's waker may call into the volume, and so may a thread-local destructor.
        let mut effects = REUSABLE_EFFECTS.try_with(Cell::take).unwrap_or_default();
        let now = self.get_time();
        let output = {
            let mut state = self.lock_state();
            // Before any other input, so that each thread's calls take effect in order.
            std::mem::swap(&mut state.submissions, &mut self.lock_submissions());
            state.apply_submissions(now, &mut effects);
            let result = input(&mut state, now);
            state.collect_effects(now, &mut effects);
            read_output(&mut state, result)
        };
        effects.perform(&self.signals, &self.body_reserve);
        let _ = REUSABLE_EFFECTS.try_with(|cell| cell.set(effects));
        output
    }

    /// Submits `operation`, or completes it with the error that its validation returned.
    pub fn submit(&self, operation: Result<Operation, Error>) -> OutcomeReceiver {
        let (sender, receiver) = oneshot::channel();
        let request = Request { sender, submit_time: self.get_time() };
        let mut submissions = self.lock_submissions();
        submissions.push((operation, request));
        // The first caller applies the operations that others queue while it waits for the lock.
        let must_apply = submissions.len() == 1 || submissions.len() >= MAX_QUEUED_SUBMISSIONS;
        drop(submissions);
        if must_apply {
            self.apply_input(|_, _| ());
        }
        receiver
    }

    pub fn begin_update(&self, sector: u64) -> Result<(OperationId, UpdateInput), Error> {
        self.apply_input(|state, now| {
            let mut receiver = None;
            let create_request = || {
                let channel = oneshot::channel();
                receiver = Some(channel.1);
                Request { sender: channel.0, submit_time: now }
            };
            let result = state.get_open_volume()?.begin_update(now, sector, create_request);
            let start = result.map_err(|error| state.report_error(error))?;
            let input = start.value.map(UpdateInput::Ready).or(receiver.map(UpdateInput::Pending));
            Ok((start.id, input.expect("an update without a value has a request")))
        })
    }

    /// Also works while closing, because the update is an open operation.
    pub fn finish_update(&self, id: OperationId, decision: UpdateDecision) -> OutcomeReceiver {
        let (sender, receiver) = oneshot::channel();
        self.apply_input(|state, now| match &mut state.volume {
            Some(volume) => volume.finish_update(now, id, decision, Request { sender, submit_time: now }),
            None => drop(sender.send(Err(state.create_closed_error()))),
        });
        receiver
    }

    pub fn cancel_update(&self, id: OperationId) {
        self.apply_input(|state, now| state.volume.as_mut().map(|volume| volume.cancel_update(now, id)));
    }

    /// The receiver completes when every worker has exited, and is canceled if one failed.
    pub fn start_close(&self) -> oneshot::Receiver<()> {
        self.apply_input(|state, _| state.start_close())
    }

    pub fn get_metrics(&self) -> Metrics {
        let state = self.lock_state();
        let mut metrics = state.metrics.clone();
        metrics.0.connected_member_count = state.links.iter().map(|links| links.connected_count as u64).sum();
        if let Some(volume) = &state.volume {
            metrics.0.set_volume_counters(volume.get_counters());
            metrics.0.open_operation_count = volume.get_open_operation_count() as u64;
            metrics.0.dirty_line_count = volume.get_dirty_count() as u64;
            metrics.0.is_fenced = matches!(volume.get_status(), VolumeStatus::Failed(_));
        }
        metrics
    }

    /// Hands over `worker`'s events, and fills the empty `commands` with what is queued for its arrays.
    fn exchange(
        &self,
        worker: usize,
        events: &mut Vec<(usize, ArrayEvent)>,
        commands: &mut Vec<(usize, ArrayCommand)>,
    ) -> Instructions {
        let deliver_events = |state: &mut SharedState, now| {
            let Some(volume) = &mut state.volume else {
                events.clear();
                return now;
            };
            for (array, event) in events.drain(..) {
                volume.handle_event(now, array, event);
            }
            if worker == TIMER_WORKER && volume.poll_timeout().is_some_and(|deadline| deadline <= now) {
                volume.handle_timeout(now);
            }
            now
        };
        self.apply_input_then(deliver_events, |state, now| state.take_commands(now, worker, commands))
    }

    fn record_worker_exit(&self, has_failed: bool) {
        // Dropped outside the lock, because that wipes every cached sector and wakes tasks.
        let (volume, close_senders) = self.apply_input(|state, _| state.record_worker_exit(has_failed));
        drop(volume);
        for sender in close_senders {
            let _ = sender.send(());
        }
    }
}

impl fmt::Debug for Driver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Driver").finish_non_exhaustive()
    }
}
