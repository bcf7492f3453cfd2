//! Carries the volume's outputs from the holder of its lock to the workers' inboxes.

use std::sync::atomic::Ordering;

use ramvault_protocol::{ArrayCommand, Timestamp};
use smallvec::SmallVec;

use super::inbox::BatchPolicy;
use super::results::Results;
use super::shared_state::SharedState;
use super::{Driver, TIMER_WORKER, lock};

/// The most results that stay with the combiner. It leaves twice as many to a worker at a time.
const MAX_COMBINER_RESULTS: usize = 64;

type Workers = SmallVec<[usize; 8]>;

/// What a worker must do next, besides its commands and results.
pub(super) struct Instructions {
    pub is_stopping: bool,
    /// When the next batch of commands is due.
    pub batch_deadline: Timestamp,
    pub timer_deadline: Timestamp,
}

impl Driver {
    /// Fills the inboxes and `results`, and returns the workers to notify. It runs under the lock, which
    /// keeps each array's commands in order.
    pub(super) fn publish_outputs(
        &self,
        state: &mut SharedState,
        now: Timestamp,
        results: &mut Results,
    ) -> Workers {
        state.collect_outputs(now, results);
        let open_count = state.volume.as_ref().map_or(0, |volume| volume.get_open_operation_count());
        self.open_operation_count.store(open_count, Ordering::Relaxed);
        let mut workers = Workers::new();
        for (worker, commands) in state.commands.iter_mut().enumerate() {
            if !commands.is_empty() && self.publish_commands(now, worker, commands) {
                workers.push(worker);
            }
        }
        if let Some(deadline) = state.get_deadline().filter(|&deadline| deadline < state.timer_deadline) {
            state.timer_deadline = deadline;
            lock(&self.inboxes[TIMER_WORKER]).timer_deadline = deadline;
            workers.push(TIMER_WORKER);
        }
        if state.lifecycle.is_stopping() {
            // A worker that has failed would never deliver its results.
            for (worker, inbox) in self.inboxes.iter().enumerate() {
                let mut inbox = lock(inbox);
                inbox.results.move_to(results, usize::MAX);
                inbox.is_stopping = true;
                workers.push(worker);
            }
        } else if self.is_combining() && self.get_combiner() > 0 {
            self.hand_off_results(&mut state.last_handoff_worker, results, &mut workers);
        }
        workers
    }

    /// Returns whether `worker` must be notified.
    fn publish_commands(
        &self,
        now: Timestamp,
        worker: usize,
        commands: &mut Vec<(usize, ArrayCommand)>,
    ) -> bool {
        let (mut inbox, policy) = (lock(&self.inboxes[worker]), self.get_batch_policy(worker));
        let mut must_notify = false;
        for (array, command) in commands.drain(..) {
            must_notify |= inbox.push_command(now, array, command, policy);
        }
        must_notify
    }

    fn hand_off_results(&self, last_worker: &mut usize, results: &mut Results, workers: &mut Workers) {
        let combiner = self.get_combiner();
        // Sender threads deliver at once, while a home thread may be busy with write-back (journal/nbd.md).
        if results.len() > MAX_COMBINER_RESULTS && lock(&self.inboxes[combiner]).has_active_senders {
            self.hand_off_to_combiner(results, workers);
        }
        while results.len() > MAX_COMBINER_RESULTS {
            *last_worker = (*last_worker + 1) % combiner;
            results.move_to(&mut lock(&self.inboxes[*last_worker]).results, 2 * MAX_COMBINER_RESULTS);
            workers.push(*last_worker);
        }
        self.hand_off_to_combiner(results, workers);
    }

    /// The combiner passes the completions to its sender threads, if they are active.
    fn hand_off_to_combiner(&self, results: &mut Results, workers: &mut Workers) {
        if !results.completions.is_empty() {
            let combiner = self.get_combiner();
            results.move_completions_to(&mut lock(&self.inboxes[combiner]).results, usize::MAX);
            workers.push(combiner);
        }
    }

    fn get_batch_policy(&self, worker: usize) -> BatchPolicy {
        let open_count = self.open_operation_count.load(Ordering::Relaxed);
        let policy = BatchPolicy::for_home(open_count, self.layout.home_count());
        let is_cache_worker = self.layout.cache_array().is_some() && worker == self.get_combiner();
        if is_cache_worker { policy.for_confirmation() } else { policy }
    }

    /// Appends what is due for `worker` to `commands` and `results`.
    pub(super) fn read_inbox(
        &self,
        worker: usize,
        has_active_senders: bool,
        commands: &mut Vec<(usize, ArrayCommand)>,
        results: &mut Results,
    ) -> Instructions {
        let mut inbox = lock(&self.inboxes[worker]);
        inbox.has_active_senders = has_active_senders;
        inbox.results.move_to(results, usize::MAX);
        Instructions {
            is_stopping: inbox.is_stopping,
            batch_deadline: inbox.take_commands(self.get_time(), self.get_batch_policy(worker), commands),
            timer_deadline: inbox.timer_deadline,
        }
    }
}
