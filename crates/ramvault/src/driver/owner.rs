//! The loop of the volume thread, and its inputs. `completion.rs` has its outputs.

use std::mem;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::JoinHandle;
use std::time::Duration;

use futures_channel::oneshot;
use ramvault_protocol::volume::{Backlog, TableJob, VolumeState, VolumeStatus};
use ramvault_protocol::{ArrayCommand, ArrayEvent, Timestamp};
use smallvec::SmallVec;

use super::array::{ArrayLinks, Reports};
use super::call::{Call, Input, Request};
use super::close::{Close, CloseOptions};
use super::cutover::Cutover;
use super::delivery::{Delivery, DeliveryQueue};
use super::memory_watch::MemoryWatch;
use super::offers::Offers;
use super::ownership::OwnershipWatch;
use super::{Driver, mailbox};
use crate::Error;
use crate::heap::HeapGuard;
use crate::metrics::Metrics;

/// Bounds how long a flood of calls keeps the thread from its sockets.
const MAX_INPUTS_PER_ITERATION: usize = 256;
/// A batch counts as one input for each this many of its sectors.
const SECTORS_PER_INPUT: usize = 4;
/// What one prefetch loads must stay in the first-level cache.
const PREFETCH_CHUNK_LENGTH: usize = 32;

pub(super) type AttachResult = Result<VolumeStatus, Error>;

/// The volume's arrays. A method panics if one of their threads has failed.
pub(super) trait Arrays {
    /// Returns by `deadline`, and as soon as an array has input or the calls' mailbox wakes the thread.
    fn wait_for_input(&mut self, deadline: Timestamp);
    fn receive(&mut self, now: Timestamp, reports: &mut Reports);
    fn queue_command(&mut self, now: Timestamp, array: usize, command: ArrayCommand);
    fn send(&mut self, now: Timestamp, backlog: Backlog, queue_delay: Duration, reports: &mut Reports);
    /// Returns `delivery` if no other thread can run it. Otherwise a later report counts it as finished.
    fn start_delivery(&mut self, delivery: Delivery) -> Option<Delivery>;
    /// Disconnects, and waits for the threads.
    fn stop(self, now: Timestamp);
}

pub(super) struct Owner {
    pub driver: Arc<Driver>,
    pub volume: VolumeState<Request>,
    pub metrics: Metrics,
    /// By array.
    pub links: Vec<ArrayLinks>,
    pub attach_sender: Option<oneshot::Sender<AttachResult>>,
    pub deliveries: DeliveryQueue,
    pub cutover: Cutover,
    pub ownership: OwnershipWatch,
    /// This thread's share of `Driver::admitted_count`.
    pub admitted_count: usize,
    /// They are joined at the first label.
    pub table_threads: Vec<JoinHandle<TableJob>>,
    pub close: Close,
    pub offers: Offers,
    pub memory_watch: Option<MemoryWatch>,
    /// How long to poll instead of sleep after an input.
    polling_duration: Duration,
}

impl Owner {
    pub fn new(
        driver: Arc<Driver>,
        volume: VolumeState<Request>,
        polling_duration: Duration,
    ) -> (Self, oneshot::Receiver<AttachResult>) {
        let (attach_sender, attach_receiver) = oneshot::channel();
        let owner = Self {
            driver,
            links: vec![ArrayLinks::default(); volume.get_layout().array_count()],
            volume,
            metrics: Metrics::default(),
            attach_sender: Some(attach_sender),
            deliveries: DeliveryQueue::default(),
            cutover: Cutover::default(),
            ownership: OwnershipWatch::default(),
            admitted_count: 0,
            table_threads: Vec::new(),
            close: Close::default(),
            offers: Offers::default(),
            memory_watch: None,
            polling_duration,
        };
        (owner, attach_receiver)
    }

    /// Serves until the volume is closed or a thread fails, and leaves no call unanswered.
    pub fn run(mut self, inputs: mailbox::Receiver<Input>, mut arrays: impl Arrays) {
        let (driver, heap_guard) = (Arc::clone(&self.driver), HeapGuard::new());
        // The state is only dropped after a panic, which a caller's waker can cause too.
        let has_failed = catch_unwind(AssertUnwindSafe(|| self.serve(&inputs, &mut arrays))).is_err();
        driver.has_thread_failed.store(has_failed, SeqCst);
        if catch_unwind(AssertUnwindSafe(|| arrays.stop(driver.get_time()))).is_err() {
            driver.has_thread_failed.store(true, SeqCst);
        }
        self.links.fill(ArrayLinks::default());
        self.publish_metrics(0);
        let close_senders = mem::take(&mut self.close.senders);
        // Wipes the cached sectors. An operation that is still open ends with an unknown outcome.
        drop(self);
        drop(heap_guard);
        let closes = close_senders.into_iter().map(|sender| Input::Close(CloseOptions::default(), sender));
        for input in inputs.close().into_iter().chain(closes) {
            driver.answer_after_exit(input);
        }
    }

    fn serve(&mut self, mailbox: &mailbox::Receiver<Input>, arrays: &mut impl Arrays) {
        let (mut inputs, mut reports) = (Vec::new(), Reports::default());
        let (mut deadline, mut polling_deadline) = (Timestamp::ZERO, Timestamp::ZERO);
        loop {
            arrays.receive(self.driver.get_time(), &mut reports);
            // An iteration may retry all line waiters, so a fixed limit would admit a burst in quadratic time.
            let input_limit = MAX_INPUTS_PER_ITERATION.max(self.volume.get_line_waiter_count());
            let get_weight = |input: &Input| input.get_sector_count().div_ceil(SECTORS_PER_INPUT).max(1);
            mailbox.receive_weighted_messages(input_limit, get_weight, &mut inputs);
            // After the calls were stamped, so that one whose deadline had passed by then is refused.
            let now = self.driver.get_time();
            if !inputs.is_empty() {
                polling_deadline = now + self.polling_duration;
            }
            let is_idle = inputs.is_empty() && reports.is_empty() && now < deadline;
            if !is_idle {
                self.apply_reports(now, &mut reports);
                // Before the inputs too, so that the writes that wait for a line get the freed ones.
                self.volume.wake_line_waiters();
                // Before the inputs, so that an update whose deadline has passed sends nothing.
                if deadline <= now {
                    self.volume.handle_timeout(now);
                }
                self.release_held_inputs(now);
                self.apply_inputs(now, &mut inputs);
                self.expire_operations_if_close_is_overdue(now);
                self.collect_completions(now);
                self.check_ownership(now);
                self.continue_offers();
                self.queue_commands(now, arrays);
                self.deliver_answers(arrays);
                if self.advance_close(now) || self.finish_hand_over(mailbox) {
                    return;
                }
                // A close asks the arrays for their quorums.
                self.queue_commands(now, arrays);
                let deadlines = [
                    self.volume.poll_timeout(),
                    self.close.get_deadline(now),
                    self.cutover.get_deadline(),
                    self.ownership.get_deadline(),
                ];
                deadline = deadlines.into_iter().flatten().min().unwrap_or(Timestamp::MAX);
            }
            let queue_delay = self.driver.delay_estimate.load().queue_delay;
            arrays.send(now, self.volume.get_backlog(), queue_delay, &mut reports);
            let can_sleep = now >= polling_deadline && reports.is_empty() && mailbox.prepare_sleep();
            if is_idle && !can_sleep {
                mailbox::yield_cpu();
            }
            arrays.wait_for_input(if can_sleep { deadline } else { Timestamp::ZERO });
            mailbox.finish_sleep();
        }
    }

    fn queue_commands(&mut self, now: Timestamp, arrays: &mut impl Arrays) {
        while let Some((array, command)) = self.volume.poll_command() {
            arrays.queue_command(now, array, command);
        }
    }

    fn apply_reports(&mut self, now: Timestamp, reports: &mut Reports) {
        self.deliveries.open_job_count -= mem::take(&mut reports.finished_delivery_count);
        for (array, links) in reports.links.drain(..) {
            self.links[array] = links;
        }
        if !self.table_threads.is_empty()
            && reports.events.iter().any(|(_, event)| matches!(event, ArrayEvent::Labels { .. }))
        {
            for thread in self.table_threads.drain(..) {
                self.volume.finish_table_job(thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
            }
        }
        let mut events = reports.events.drain(..);
        while events.len() > 0 {
            self.volume.prefetch_events(&events.as_slice()[..events.len().min(PREFETCH_CHUNK_LENGTH)]);
            for (array, event) in events.by_ref().take(PREFETCH_CHUNK_LENGTH) {
                self.volume.handle_event(now, array, event);
            }
        }
    }

    fn apply_inputs(&mut self, now: Timestamp, inputs: &mut Vec<Input>) {
        let mut inputs = inputs.drain(..);
        while inputs.len() > 0 {
            let chunk = inputs.as_slice().iter().take(PREFETCH_CHUNK_LENGTH);
            chunk.clone().for_each(|input| input.prefetch_state(&self.volume));
            let sectors: SmallVec<[_; PREFETCH_CHUNK_LENGTH]> =
                chunk.clone().flat_map(Input::get_sectors).copied().collect();
            self.volume.prefetch_sectors(&sectors);
            self.volume.prefetch_updates(chunk.filter_map(Input::get_finished_update));
            for input in inputs.by_ref().take(PREFETCH_CHUNK_LENGTH) {
                match self.volume.is_holding_calls() {
                    false => self.apply_input(now, input),
                    true => self.hold_or_apply_input(now, input),
                }
            }
        }
    }

    pub fn apply_input(&mut self, now: Timestamp, input: Input) {
        match input {
            Input::Call { call, submit_time, deadline } => {
                let weight = self.driver.compute_weight(&call);
                self.admitted_count += weight;
                self.volume.record_input_delay(now.saturating_sub(submit_time));
                if self.is_closing() {
                    self.deliveries.next.answers.push(call.create_refusal(Error::Closed));
                } else if let Err(error) = self.volume.check_deadline(now, deadline) {
                    if deadline > Some(submit_time) {
                        self.volume.record_expired_input(now, weight);
                    }
                    self.refuse_call(call, error.into());
                } else {
                    self.start_call(now, call, submit_time, deadline);
                }
            }
            Input::FinishUpdate { id, decision, sender, submit_time } => {
                self.volume.finish_update(now, id, decision, Request::Outcome { sender, submit_time });
            }
            Input::CancelUpdate(id) => self.volume.cancel_update(now, id),
            Input::Migration(input) => self.apply_migration_input(now, input),
            Input::WaitFenced { timeout, sender } => self.add_fence_waiter(now, timeout, sender),
            Input::Close(options, sender) => self.begin_close(options, sender),
            Input::KeepVolume(true) => self.volume.start_keeping_volume(),
            Input::KeepVolume(false) => self.volume.stop_keeping_volume(),
            Input::OffersFinished { refused_count } => self.offers.handle_thread_exit(refused_count),
        }
    }

    fn start_call(
        &mut self,
        now: Timestamp,
        call: Call,
        submit_time: Timestamp,
        deadline: Option<Timestamp>,
    ) {
        match call {
            Call::Operation(Ok(operation), sender) => {
                let request = Request::Outcome { sender, submit_time };
                self.volume.submit_with_deadline(now, operation, deadline, request);
            }
            Call::Operation(Err(ref error), _) => {
                let error = error.clone();
                self.refuse_call(call, error);
            }
            Call::BeginUpdate(sector, sender) => {
                // The volume asks for a context only if the value is not at hand.
                let mut sender = Some(sender);
                let create_request =
                    |id| Request::UpdateInput { id, sender: sender.take().expect("one call") };
                let result = self.volume.begin_update(now, sector, create_request);
                result.iter().for_each(|start| self.volume.set_deadline(start.id, deadline));
                if let Some(sender) = sender {
                    let input = result.map(|start| (start.value.expect("a value or a context"), start.id));
                    self.answer_update_input(sender, input);
                }
            }
            Call::UpdateMany(sectors, function, sender) => {
                let mut parts = Some((function, sender));
                let create_request = |id| {
                    let (function, sender) = parts.take().expect("one call");
                    Request::UpdateMany { id, function, sender, submit_time }
                };
                match self.volume.begin_update_many(now, &sectors, create_request) {
                    Ok(id) => self.volume.set_deadline(id, deadline),
                    Err(error) => {
                        let (function, sender) = parts.expect("a refusal creates no context");
                        self.refuse_call(Call::UpdateMany(sectors, function, sender), error.into());
                    }
                }
            }
        }
    }

    fn refuse_call(&mut self, call: Call, error: Error) {
        let error = self.report_error(error);
        self.deliveries.next.answers.push(call.create_refusal(error));
    }
}
