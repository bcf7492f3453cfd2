//! Connects callers, the volume's state machine and the I/O threads.
//!
//! One lock guards the `VolumeState`. Each array's `ArrayWriter` and sockets belong to one worker
//! thread, so encryption, coding and system calls happen outside that lock, as do waking a task and
//! wiping a sector.
//!
//! Inputs join one queue, which the next holder of the lock applies. Under a light load the thread that
//! has an input takes the lock, which saves a wakeup. Under a heavy load all leave it to the last worker,
//! the combiner, so that the state stays in one CPU's cache (`journal/throughput.md`).

mod array;
mod calls;
mod descriptors;
mod erasure_barrier;
mod inbox;
mod inputs;
mod lifecycle;
mod outputs;
mod results;
mod senders;
mod shared_state;
mod signal;
mod start;
mod worker;

use std::cell::Cell;
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};
use std::time::Instant;

use ramvault_protocol::volume::VolumeLayout;
use ramvault_protocol::{ArrayEvent, Timestamp};

pub(crate) use self::calls::UpdateInput;
pub(crate) use self::descriptors::reserve_descriptors;
use self::inbox::Inbox;
use self::inputs::Inputs;
use self::results::Results;
use self::shared_state::SharedState;
use self::signal::WorkerSignal;
pub(crate) use self::start::StateConstructor;

/// The worker that runs the volume's timers. It serves home arrays, which keeps write-back off the
/// cache array's thread.
const TIMER_WORKER: usize = 0;

/// Covers a lock hold for a single operation.
const LOCK_ATTEMPT_COUNT: usize = 64;
/// From this many open operations, only the combiner takes the lock for queued inputs.
const MIN_COMBINING_OPERATIONS: usize = 128;

thread_local! {
    /// Keeps the allocations between operations.
    static REUSABLE_RESULTS: Cell<Results> = Cell::default();
}

pub(crate) struct Driver {
    clock_origin: Instant,
    layout: VolumeLayout,
    /// Not `parking_lot`'s, whose fair unlock hands the lock to a thread that may wait for a CPU.
    state: Mutex<SharedState>,
    inputs: Mutex<Inputs>,
    /// As of the last lock hold.
    open_operation_count: AtomicUsize,
    max_open_operations: usize,
    /// Refusals that `SharedState::metrics` does not count.
    early_refusal_count: AtomicU64,
    /// Once set, a notification may reach no worker.
    has_worker_exited: AtomicBool,
    /// By worker, like `signals`.
    inboxes: Vec<Mutex<Inbox>>,
    signals: Vec<WorkerSignal>,
}

/// `ExitGuard` needs the state after a panic, so poisoning is ignored.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Driver {
    fn get_time(&self) -> Timestamp {
        self.clock_origin.elapsed()
    }

    fn get_combiner(&self) -> usize {
        self.signals.len() - 1
    }

    fn is_combining(&self) -> bool {
        self.open_operation_count.load(Ordering::Relaxed) >= MIN_COMBINING_OPERATIONS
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

    /// Runs the queued inputs and then `input` under the lock, and delivers the results outside it.
    fn apply_input<T>(&self, input: impl FnOnce(&mut SharedState, Timestamp) -> T) -> T {
        self.apply_locked_input(lock(&self.state), input)
    }

    fn apply_locked_input<T>(
        &self,
        mut state: MutexGuard<'_, SharedState>,
        input: impl FnOnce(&mut SharedState, Timestamp) -> T,
    ) -> T {
        // Taken, not borrowed: a task's waker may call into the volume, and so may a thread-local destructor.
        let mut results = REUSABLE_RESULTS.try_with(Cell::take).unwrap_or_default();
        let now = self.get_time();
        // Before any other input, so that each thread's calls take effect in order.
        std::mem::swap(&mut state.inputs, &mut lock(&self.inputs));
        state.apply_inputs(now, &mut results);
        let output = input(&mut state, now);
        let workers = self.publish_outputs(&mut state, now, &mut results);
        drop(state);
        workers.into_iter().for_each(|worker| self.signals[worker].notify());
        results.deliver();
        let _ = REUSABLE_RESULTS.try_with(|cell| cell.set(results));
        output
    }

    /// Makes sure that some thread applies the queued inputs. It does not sleep on the lock, because a
    /// caller that sleeps cannot submit, which starves the batches.
    fn request_lock_hold(&self) {
        let attempt_count = if self.is_combining() { 0 } else { LOCK_ATTEMPT_COUNT };
        if let Some(state) = (0..attempt_count).find_map(|_| self.try_lock_state()) {
            self.apply_locked_input(state, |_, _| ());
        } else if self.has_worker_exited.load(Ordering::SeqCst) {
            self.apply_input(|_, _| ());
        } else {
            self.signals[self.get_combiner()].notify();
        }
    }

    /// Queues `worker`'s events. The combiner also applies what the other threads have left to it.
    fn submit_events(&self, worker: usize, events: &mut Vec<(usize, ArrayEvent)>) {
        if worker == self.get_combiner() {
            let mut inputs = lock(&self.inputs);
            inputs.events.append(events);
            let is_empty = inputs.is_empty();
            drop(inputs);
            if !is_empty {
                self.apply_input(|_, _| ());
            }
        } else if !events.is_empty() {
            lock(&self.inputs).events.append(events);
            self.request_lock_hold();
        }
    }

    fn run_timers(&self) {
        self.apply_input(|state, now| {
            lock(&self.inboxes[TIMER_WORKER]).timer_deadline = Timestamp::MAX;
            state.run_timers(now);
        });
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
