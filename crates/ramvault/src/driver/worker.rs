//! The event loop of one I/O thread.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token};
use ramvault_protocol::{ArrayCommand, ArrayEvent, Timestamp};
use ramvault_transport::Endpoint;

use super::array::ArrayConnection;
use super::outputs::Instructions;
use super::results::Results;
use super::{Driver, lock};

pub(super) const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_READINESS_EVENTS: usize = 256;

pub(super) struct Worker {
    index: usize,
    poll: Poll,
    /// Ordered by array index.
    arrays: Vec<ArrayConnection>,
    /// How long to poll instead of sleep after traffic.
    polling_duration: Duration,
    polling_deadline: Timestamp,
    instructions: Instructions,
    readiness: Events,
    events: Vec<(usize, ArrayEvent)>,
    commands: Vec<(usize, ArrayCommand)>,
    results: Results,
}

impl Worker {
    pub fn new(index: usize, poll: Poll, arrays: Vec<ArrayConnection>, polling_duration: Duration) -> Self {
        Self {
            index,
            poll,
            arrays,
            polling_duration,
            polling_deadline: Timestamp::ZERO,
            instructions: Instructions {
                is_stopping: false,
                batch_deadline: Timestamp::ZERO,
                timer_deadline: Timestamp::MAX,
            },
            readiness: Events::with_capacity(MAX_READINESS_EVENTS),
            events: Vec::new(),
            commands: Vec::new(),
            results: Results::default(),
        }
    }

    fn run(mut self, driver: &Driver) {
        // Publishes the volume's first command and deadline.
        driver.apply_input(|_, _| ());
        loop {
            self.wait_for_input(driver);
            let now = driver.get_time();
            for array in self.arrays.iter_mut().filter(|array| array.deadline <= now) {
                array.receive(now, &mut self.events);
                if let Some(links) = array.take_changed_links() {
                    lock(&driver.state).links[array.index] = links;
                }
            }
            let is_notified = driver.signals[self.index].take_notification();
            if is_notified {
                self.arrays.iter_mut().for_each(|array| array.finish_jobs(now));
            }
            if is_notified || !self.events.is_empty() || self.get_volume_deadline() <= now {
                driver.submit_events(self.index, &mut self.events);
                if self.instructions.timer_deadline <= now {
                    driver.run_timers();
                }
                let senders = self.arrays[0].get_active_senders(now);
                self.instructions =
                    driver.read_inbox(self.index, senders.is_some(), &mut self.commands, &mut self.results);
                if let Some(senders) = senders {
                    senders.offload_completions(&mut self.results);
                }
                self.results.deliver();
                if self.instructions.is_stopping {
                    return self.arrays.iter_mut().for_each(|array| array.send_final_commit(now));
                }
                self.dispatch_commands(now);
            }
            for array in self.arrays.iter_mut().filter(|array| array.deadline <= now) {
                array.send(now, &mut self.events);
            }
        }
    }

    fn get_volume_deadline(&self) -> Timestamp {
        self.instructions.batch_deadline.min(self.instructions.timer_deadline)
    }

    fn dispatch_commands(&mut self, now: Timestamp) {
        if !self.commands.is_empty() {
            self.polling_deadline = now + self.polling_duration;
        }
        for (array, command) in self.commands.drain(..) {
            let position = self.arrays.binary_search_by_key(&array, |connection| connection.index);
            self.arrays[position.expect("a command goes to its array's worker")].handle_command(now, command);
        }
    }

    fn wait_for_input(&mut self, driver: &Driver) {
        let now = driver.get_time();
        let deadline =
            self.arrays.iter().map(|array| array.deadline).fold(self.get_volume_deadline(), Timestamp::min);
        let signal = &driver.signals[self.index];
        let is_combiner = self.index == driver.get_combiner();
        // Each of a read's ten replies would wake a sleeping thread. Under a heavy load they share wakeups.
        let is_polling = now < self.polling_deadline
            && (is_combiner
                || !driver.is_combining()
                    && self.arrays.iter().any(ArrayConnection::is_awaiting_read_replies));
        let can_sleep = self.events.is_empty() && !is_polling && now < deadline;
        let timeout = match can_sleep && signal.prepare_sleep() {
            true => (deadline != Timestamp::MAX).then(|| deadline - now),
            false => Some(Duration::ZERO),
        };
        match self.poll.poll(&mut self.readiness, timeout) {
            Err(error) if error.kind() != ErrorKind::Interrupted => panic!("epoll_wait failed: {error}"),
            _ => signal.finish_sleep(),
        }
        if is_polling && !is_combiner && self.readiness.is_empty() {
            // A member that this thread waits for may share its CPU.
            std::thread::yield_now();
        }
        for event in self.readiness.iter().filter(|event| event.token() != WAKER_TOKEN) {
            self.arrays[Endpoint::get_endpoint_index(event.token())].handle_readiness(event);
        }
    }
}

/// Reports a worker's exit, so that a panic or a failed spawn ends the open operations instead of
/// leaving them pending.
pub(super) struct ExitGuard {
    driver: Arc<Driver>,
    has_failed: bool,
}

impl ExitGuard {
    pub fn new(driver: Arc<Driver>) -> Self {
        Self { driver, has_failed: true }
    }

    pub fn run_worker(mut self, worker: Worker) {
        worker.run(&self.driver);
        self.has_failed = false;
    }
}

impl Drop for ExitGuard {
    fn drop(&mut self) {
        self.driver.record_worker_exit(self.has_failed);
    }
}
