//! The arrays of one thread, with their `epoll` instance.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry, Token, Waker};
use ramvault_protocol::{ArrayCommand, Timestamp};
use ramvault_transport::Endpoint;

use super::array::{ArrayConnection, Reports};
use super::mailbox::{self, WakeFunction};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_READINESS_EVENTS: usize = 256;

pub(super) struct ArrayGroup {
    /// Ordered by array index.
    pub arrays: Vec<ArrayConnection>,
    pub registry: Arc<Registry>,
    /// Ends `wait_for_input`.
    pub wake: WakeFunction,
    poll: Poll,
    readiness: Events,
}

impl ArrayGroup {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        Ok(Self {
            arrays: Vec::new(),
            registry: Arc::new(poll.registry().try_clone()?),
            wake: Arc::new(move || waker.wake().expect("an open eventfd accepts a write")),
            poll,
            readiness: Events::with_capacity(MAX_READINESS_EVENTS),
        })
    }

    /// Returns by `deadline`, and as soon as an array or `mailbox` has input.
    pub fn wait_for_input<T>(
        &mut self,
        clock_origin: Instant,
        deadline: Timestamp,
        mailbox: &mailbox::Receiver<T>,
    ) {
        let deadline = self.arrays.iter().map(|array| array.deadline).fold(deadline, Timestamp::min);
        let delay = deadline.saturating_sub(clock_origin.elapsed());
        let timeout = if !delay.is_zero() && mailbox.prepare_sleep() { delay } else { Duration::ZERO };
        match self.poll.poll(&mut self.readiness, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => panic!("epoll_wait failed: {error}"),
            _ => mailbox.finish_sleep(),
        }
        for event in self.readiness.iter().filter(|event| event.token() != WAKER_TOKEN) {
            self.arrays[Endpoint::get_endpoint_index(event.token())].handle_readiness(event);
        }
    }

    pub fn receive(&mut self, now: Timestamp, reports: &mut Reports) {
        self.iter_due_arrays(now).for_each(|array| array.receive(now, reports));
    }

    pub fn handle_command(&mut self, now: Timestamp, array: usize, command: ArrayCommand) {
        let position = self.arrays.binary_search_by_key(&array, |connection| connection.index);
        self.arrays[position.expect("a command goes to its array's thread")].handle_command(now, command);
    }

    pub fn send(&mut self, now: Timestamp, reports: &mut Reports) {
        self.iter_due_arrays(now).for_each(|array| array.send(now, reports));
    }

    pub fn stop(mut self, now: Timestamp) {
        self.arrays.iter_mut().for_each(|array| array.send_final_commit(now));
    }

    pub fn iter_due_arrays(&mut self, now: Timestamp) -> impl Iterator<Item = &mut ArrayConnection> {
        self.arrays.iter_mut().filter(move |array| array.deadline <= now)
    }
}
