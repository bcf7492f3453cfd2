//! The arrays of one thread, with their `epoll` instance.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token, Waker};
use ramvault_channel::LocalNode;
use ramvault_memory::StackWiper;
use ramvault_protocol::{ArrayCommand, Timestamp};
use ramvault_transport::Transport;

use super::array::{ArrayConnection, Reports};
use super::dispatch::Dispatcher;
use super::mailbox::{self, WakeFunction};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_READINESS_EVENTS: usize = 256;

pub(super) struct ArrayGroup {
    /// Ordered by array index, and indexed by endpoint.
    pub arrays: Vec<ArrayConnection>,
    pub transport: Transport,
    /// Ends `wait_for_input`.
    pub wake: WakeFunction,
    poll: Poll,
    readiness: Events,
    stack_wiper: StackWiper,
}

impl ArrayGroup {
    pub fn new(node: Arc<LocalNode>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        Ok(Self {
            arrays: Vec::new(),
            transport: Transport::for_client(Arc::new(poll.registry().try_clone()?), node),
            wake: Arc::new(move || waker.wake().expect("an open eventfd accepts a write")),
            poll,
            readiness: Events::with_capacity(MAX_READINESS_EVENTS),
            stack_wiper: StackWiper::default(),
        })
    }

    /// Returns by `deadline`, and as soon as an array or `mailbox` has input.
    pub fn wait_for_input<T>(
        &mut self,
        clock_origin: Instant,
        deadline: Timestamp,
        mailbox: &mailbox::Receiver<T>,
    ) {
        let deadlines = self.arrays.iter().map(|array| array.deadline).chain(self.transport.poll_timeout());
        let deadline = deadlines.fold(deadline, Timestamp::min);
        let delay = deadline.saturating_sub(clock_origin.elapsed());
        let timeout = if !delay.is_zero() && mailbox.prepare_sleep() { delay } else { Duration::ZERO };
        self.stack_wiper.wipe_if_due(!timeout.is_zero());
        match self.poll.poll(&mut self.readiness, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => panic!("epoll_wait failed: {error}"),
            _ => mailbox.finish_sleep(),
        }
        for event in self.readiness.iter().filter(|event| event.token() != WAKER_TOKEN) {
            self.transport.handle_event(event);
        }
    }

    pub fn receive_messages(&mut self, now: Timestamp) {
        while let Some((id, event)) = self.transport.poll_event(now) {
            self.arrays[id.index()].handle_event(now, &self.transport, event);
        }
    }

    pub fn finish_receive(&mut self, now: Timestamp, reports: &mut Reports) {
        for array in self.arrays.iter_mut().filter(|array| array.deadline <= now) {
            array.finish_receive(now, &mut self.transport, reports);
        }
        self.transport.handle_timeout(now);
    }

    pub fn handle_command(&mut self, now: Timestamp, array: usize, command: ArrayCommand) {
        let position = self.arrays.binary_search_by_key(&array, |connection| connection.index);
        self.arrays[position.expect("a command goes to its array's thread")].handle_command(now, command);
    }

    pub fn send(&mut self, now: Timestamp, reports: &mut Reports) {
        for array in self.arrays.iter_mut().filter(|array| array.deadline <= now) {
            array.send(now, &mut self.transport, reports);
        }
        self.transport.flush(now);
    }

    /// Like `send`, for a thread that callers wait for.
    pub fn dispatch_sends(&mut self, now: Timestamp, dispatcher: &mut Dispatcher, reports: &mut Reports) {
        for array in self.arrays.iter_mut().filter(|array| array.deadline <= now) {
            array.defer_send(now, &mut self.transport, dispatcher, reports);
        }
        dispatcher.start_sends(now, &mut self.transport);
        self.transport.flush(now);
    }

    pub fn stop(mut self, now: Timestamp) {
        self.arrays.iter_mut().for_each(|array| array.send_final_commit(now, &mut self.transport));
        self.transport.flush(now);
        while let Some(mut job) = self.transport.take_send_job() {
            job.run();
            self.transport.finish_send_job(now, job);
        }
    }
}
