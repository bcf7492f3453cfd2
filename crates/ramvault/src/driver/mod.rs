//! Connects callers, the volume's state machine and the I/O threads.
//!
//! One briefly held lock guards the `VolumeState`. Each array's `ArrayWriter` and sockets belong to
//! one worker thread, so encryption, coding and system calls happen outside that lock, as do waking
//! a task and wiping a sector.

mod array;
mod descriptors;
mod senders;
mod shared_state;
mod signal;
mod start;
mod worker;

use std::cell::Cell;
use std::fmt;
use std::time::Instant;

use futures_channel::oneshot;
use parking_lot::Mutex;
use ramvault_protocol::volume::{
    Operation, OperationId, SectorValue, UpdateDecision, VolumeLayout, VolumeStatus,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent, Timestamp};

pub(crate) use self::descriptors::reserve_descriptors;
use self::shared_state::{Effects, Request, SharedState};
use self::signal::WorkerSignal;
use crate::Error;
use crate::body_reserve::BodyReserve;
use crate::metrics::Metrics;
use crate::operation::OutcomeReceiver;

/// The worker that runs the volume's timers. It serves home arrays, which keeps write-back off the
/// cache array's thread.
const TIMER_WORKER: usize = 0;

thread_local! {
    /// Keeps the allocations of `Effects` between operations.
    static REUSABLE_EFFECTS: Cell<Effects> = Cell::default();
}

pub(crate) struct Driver {
    pub body_reserve: BodyReserve,
    clock_origin: Instant,
    layout: VolumeLayout,
    state: Mutex<SharedState>,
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
    /// When the timer worker must call `exchange` again.
    deadline: Option<Timestamp>,
}

impl Driver {
    pub fn capacity(&self) -> u64 {
        self.layout.capacity()
    }

    fn get_time(&self) -> Timestamp {
        self.clock_origin.elapsed()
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
            let mut state = self.state.lock();
            let result = input(&mut state, now);
            state.collect_effects(now, &mut effects);
            read_output(&mut state, result)
        };
        effects.perform(&self.signals);
        let _ = REUSABLE_EFFECTS.try_with(|cell| cell.set(effects));
        output
    }

    /// Submits `operation`, or completes it with the error that its validation returned.
    pub fn submit(&self, operation: Result<Operation, Error>) -> OutcomeReceiver {
        let (sender, receiver) = oneshot::channel();
        self.apply_input(|state, now| match (state.get_open_volume(), operation) {
            (Ok(volume), Ok(operation)) => {
                volume.submit(now, operation, Request { sender, submit_time: now })
            }
            (Err(error), _) | (_, Err(error)) => {
                state.metrics.record_error(&error);
                // The receiver is not polled yet, so this wakes no task under the lock.
                let _ = sender.send(Err(error));
            }
        });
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
        let state = self.state.lock();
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
            let Some(volume) = &mut state.volume else { return events.clear() };
            for (array, event) in events.drain(..) {
                volume.handle_event(now, array, event);
            }
            if worker == TIMER_WORKER && volume.poll_timeout().is_some_and(|deadline| deadline <= now) {
                volume.handle_timeout(now);
            }
        };
        self.apply_input_then(deliver_events, |state, ()| state.take_commands(worker, commands))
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
