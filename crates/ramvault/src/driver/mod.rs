//! Connects callers, the volume's state machine and the I/O threads (`journal/one-owner.md`).
//!
//! ```text
//! callers --calls--> volume thread --commands--> home threads, each with fixed arrays
//!    ^----results----'    |      ^----events-----'
//!                         '<-----jobs-----> sender threads
//! ```
//!
//! The volume thread owns the `VolumeState` and produces every result. It also runs the cache array's writer
//! and reads its acknowledgments. The sender threads write to that array's sockets (`journal/commit-path.md`).

mod array;
mod batches;
mod call;
mod close;
mod completion;
mod cutover;
mod delivery;
mod descriptors;
mod dispatch;
mod group;
mod home;
mod mailbox;
mod memory_watch;
mod network;
mod offers;
mod owner;
mod ownership;
mod rounds;
mod senders;
mod start;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::atomic::Ordering::SeqCst;
#[cfg(not(test))]
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use futures_channel::oneshot;
use ramvault_protocol::Timestamp;
use ramvault_protocol::volume::{Operation, OperationId, UpdateDecision, compute_call_weight};
#[cfg(test)]
use shuttle::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

pub(crate) use self::call::UpdateFunction;
use self::call::{Call, Input, UpdateInput, UpdateInputSender};
pub(crate) use self::close::CloseOptions;
pub(crate) use self::descriptors::reserve_descriptors;
pub(crate) use self::start::StateConstructor;
use crate::metrics::Metrics;
use crate::operation::OutcomeReceiver;
use crate::overload::SharedEstimate;
use crate::{Error, Overload};

/// The callers' side of an attached volume. Only `get_metrics` takes a lock.
pub(crate) struct Driver {
    clock_origin: Instant,
    process_id: u32,
    inputs: mailbox::Sender<Input>,
    /// The weight of the calls in `inputs` and of the open operations.
    admitted_count: AtomicUsize,
    max_open_operations: usize,
    operation_timeout: Duration,
    delay_estimate: SharedEstimate,
    /// Refusals that the volume thread never sees.
    refusal_count: AtomicU64,
    /// Set before `inputs` closes.
    has_thread_failed: AtomicBool,
    /// The volume thread's last copy.
    metrics: Mutex<Metrics>,
    /// After an online migration, it gets every input that `inputs` refuses.
    successor: OnceLock<Arc<Self>>,
    /// The volume of `successor`, and set before it.
    pub successor_id: OnceLock<crate::VolumeId>,
    /// When `start_close` was first called. A cutover holds that input.
    pub close_time: OnceLock<Instant>,
    /// Why no serving volume has the copies that the close has offered.
    pub offer_error: OnceLock<crate::Error>,
    /// Set when the attach or the survey ends, if the volume has had backups.
    pub backup_state: OnceLock<crate::BackupState>,
}

impl Driver {
    fn new(max_open_operations: usize, inputs: mailbox::Sender<Input>) -> Self {
        Self {
            clock_origin: Instant::now(),
            process_id: std::process::id(),
            inputs,
            admitted_count: AtomicUsize::new(0),
            max_open_operations,
            operation_timeout: Duration::MAX,
            delay_estimate: SharedEstimate::default(),
            refusal_count: AtomicU64::new(0),
            has_thread_failed: AtomicBool::new(false),
            metrics: Mutex::default(),
            successor: OnceLock::new(),
            successor_id: OnceLock::new(),
            close_time: OnceLock::new(),
            offer_error: OnceLock::new(),
            backup_state: OnceLock::new(),
        }
    }

    fn get_time(&self) -> Timestamp {
        self.clock_origin.elapsed()
    }

    /// A forked child has none of the I/O threads, so nothing there would answer an input or time it out.
    fn is_forked(&self) -> bool {
        std::process::id() != self.process_id
    }

    /// Submits `operation`, or completes it with the error that its validation returned.
    pub fn submit(&self, operation: Result<Operation, Error>, deadline: Option<Instant>) -> OutcomeReceiver {
        let (sender, receiver) = oneshot::channel();
        self.send_call(Call::Operation(operation, sender), deadline);
        receiver
    }

    /// Like `submit`, but does not copy the bodies of a batch that it refuses as overloaded.
    pub fn submit_batch(
        &self,
        create_operation: impl FnOnce() -> Result<Operation, Error>,
        deadline: Option<Instant>,
    ) -> OutcomeReceiver {
        let count = self.admitted_count.load(SeqCst);
        if let Err(cause) = self.check_admission(self.get_time(), self.convert_deadline(deadline), count)
            && !self.inputs.is_closed()
            && !self.is_forked()
        {
            let (sender, receiver) = oneshot::channel();
            self.refusal_count.fetch_add(1, SeqCst);
            drop(sender.send(Err(Error::Overloaded { cause })));
            return receiver;
        }
        self.submit(create_operation(), deadline)
    }

    /// Dropping the future or its result unlocks the sector.
    pub async fn begin_update(
        self: &Arc<Self>,
        sector: u64,
        deadline: Option<Instant>,
    ) -> Result<UpdateInput, Error> {
        let (channel, receiver) = oneshot::channel();
        let sender = UpdateInputSender { channel, driver: Arc::clone(self) };
        self.send_call(Call::BeginUpdate(sector, sender), deadline);
        receiver.await.unwrap_or_else(|_| Err(Error::from_thread_failure()))
    }

    pub fn update_many(
        &self,
        sectors: &[u64],
        function: UpdateFunction,
        deadline: Option<Instant>,
    ) -> OutcomeReceiver {
        let (sender, receiver) = oneshot::channel();
        self.send_call(Call::UpdateMany(sectors.into(), function, sender), deadline);
        receiver
    }

    fn convert_deadline(&self, deadline: Option<Instant>) -> Option<Timestamp> {
        deadline.map(|deadline| deadline.saturating_duration_since(self.clock_origin))
    }

    fn compute_weight(&self, call: &Call) -> usize {
        compute_call_weight(call.get_sector_count(), self.max_open_operations)
    }

    fn send_call(&self, call: Call, deadline: Option<Instant>) {
        let (deadline, submit_time) = (self.convert_deadline(deadline), self.get_time());
        if !self.inputs.is_closed()
            && let Err(cause) = self.admit_call(submit_time, deadline, self.compute_weight(&call))
            && !self.is_forked()
        {
            self.refusal_count.fetch_add(1, SeqCst);
            return call.create_refusal(Error::Overloaded { cause }).send();
        }
        self.send_input(Input::Call { call, submit_time, deadline });
    }

    /// Refuses on the caller's thread, because the volume thread's time is what an overloaded volume lacks.
    fn admit_call(&self, now: Timestamp, deadline: Option<Timestamp>, weight: usize) -> Result<(), Overload> {
        let mut result = Ok(());
        let _ = self.admitted_count.fetch_update(SeqCst, SeqCst, |count| {
            result = self.check_admission(now, deadline, count);
            result.is_ok().then(|| count + weight)
        });
        result
    }

    /// It ignores the call's own weight, or small calls would starve large ones.
    fn check_admission(
        &self,
        now: Timestamp,
        deadline: Option<Timestamp>,
        admitted_count: usize,
    ) -> Result<(), Overload> {
        if admitted_count >= self.max_open_operations {
            return Err(Overload::OpenOperations { limit: self.max_open_operations });
        }
        let timeout = deadline.map_or(self.operation_timeout, |deadline| deadline.saturating_sub(now));
        self.delay_estimate.load().check_call(now, admitted_count, timeout)
    }

    fn send_input(&self, input: Input) {
        if self.is_forked() {
            self.answer_after_exit(input);
        } else if let Err(input) = self.inputs.send(input) {
            self.answer_after_exit(input);
        }
    }

    fn answer_after_exit(&self, input: Input) {
        if let Some(successor) = self.successor.get() {
            return self.forward_input(input, successor);
        }
        match input {
            Input::Call { call, .. } => call.create_refusal(self.create_closed_error()).send(),
            Input::FinishUpdate { sender, .. } => drop(sender.send(Err(self.create_closed_error()))),
            Input::Close(_, sender) if self.create_closed_error() == Error::Closed => _ = sender.send(()),
            Input::Migration(input) => input.refuse(self.create_closed_error()),
            Input::Close(..)
            | Input::CancelUpdate(_)
            | Input::WaitFenced { .. }
            | Input::OffersFinished { .. }
            | Input::KeepVolume(_) => {}
        }
    }

    fn create_closed_error(&self) -> Error {
        if self.is_forked() {
            return Error::System(format!(
                "process {} attached this volume, and a forked child cannot use it",
                self.process_id
            ));
        }
        if self.has_thread_failed.load(SeqCst) { Error::from_thread_failure() } else { Error::Closed }
    }

    /// The receiver completes when the I/O threads have exited, and is canceled if one failed.
    pub fn start_close(&self) -> oneshot::Receiver<()> {
        self.start_close_with_options(CloseOptions::default())
    }

    pub fn start_close_with_options(&self, options: CloseOptions) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.close_time.get_or_init(Instant::now);
        self.send_input(Input::Close(options, sender));
        receiver
    }

    pub fn get_metrics(&self) -> Metrics {
        if let Some(successor) = self.successor.get() {
            return successor.get_metrics();
        }
        let mut metrics = self.metrics.lock().unwrap_or_else(PoisonError::into_inner).clone();
        metrics.0.overloaded_count += self.refusal_count.load(SeqCst);
        metrics
    }
}

impl fmt::Debug for Driver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Driver").finish_non_exhaustive()
    }
}

/// The lock of a sector whose update waits for its function. Dropping it unlocks the sector.
pub(crate) struct UpdateLock {
    driver: Arc<Driver>,
    id: Option<OperationId>,
}

impl UpdateLock {
    /// It is never refused as overloaded, because the update is an open operation.
    pub fn finish_update(mut self, decision: UpdateDecision) -> OutcomeReceiver {
        let (sender, receiver) = oneshot::channel();
        let (id, submit_time) =
            (self.id.take().expect("only this call takes the id"), self.driver.get_time());
        self.driver.send_input(Input::FinishUpdate { id, decision, sender, submit_time });
        receiver
    }
}

impl Drop for UpdateLock {
    fn drop(&mut self) {
        self.id.into_iter().for_each(|id| self.driver.send_input(Input::CancelUpdate(id)));
    }
}
