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
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};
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
const MAX_QUEUED_SUBMISSIONS: usize = 1024;
/// Covers a lock hold for a single operation.
const LOCK_ATTEMPT_COUNT: usize = 64;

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
    /// Once set, a notification may reach no worker.
    has_worker_exited: AtomicBool,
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

    fn try_lock_state(&self) -> Option<MutexGuard<'_, SharedState>> {
        match self.state.try_lock() {
            Ok(state) => Some(state),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => {
                std::hint::spin_loop();
                None
            }
        }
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
        self.apply_locked_input(self.lock_state(), input, read_output)
    }

    fn apply_locked_input<T, U>(
        &self,
        mut state: MutexGuard<'_, SharedState>,
        input: impl FnOnce(&mut SharedState, Timestamp) -> T,
        read_output: impl FnOnce(&mut SharedState, T) -> U,
    ) -> U {
        // Taken, not borrowed: a task's waker may call into the volume, and so may a thread-local destructor.
        let mut effects = REUSABLE_EFFECTS.try_with(Cell::take).unwrap_or_default();
        let now = self.get_time();
        // Before any other input, so that each thread's calls take effect in order.
        std::mem::swap(&mut state.submissions, &mut self.lock_submissions());
        state.apply_submissions(now, &mut effects);
        let result = input(&mut state, now);
        state.collect_effects(now, &mut effects);
        let output = read_output(&mut state, result);
        drop(state);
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
        let queued_count = submissions.len();
        drop(submissions);
        if queued_count >= MAX_QUEUED_SUBMISSIONS {
            self.apply_input(|_, _| ());
        } else if queued_count == 1 {
            // A caller that sleeps on the lock cannot submit, which starves the batches. Any holder of the
            // lock applies the queue, and the notification makes sure that there is one.
            match (0..LOCK_ATTEMPT_COUNT).find_map(|_| self.try_lock_state()) {
                Some(state) => self.apply_locked_input(state, |_, _| (), |_, ()| ()),
                None => self.notify_or_apply(),
            }
        }
        receiver
    }

    /// Leaves the queued submissions to the last worker, which serves the cache array if there is one.
    fn notify_or_apply(&self) {
        if self.has_worker_exited.load(Ordering::SeqCst) {
            self.apply_input(|_, _| ());
        } else {
            self.signals[self.signals.len() - 1].notify();
        }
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
        // A submission that was queued before this is applied below.
        self.has_worker_exited.store(true, Ordering::SeqCst);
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
