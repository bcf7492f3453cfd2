//! The arrays of one thread, with their `epoll` instance.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token, Waker};
use ramvault_channel::LocalNode;
use ramvault_protocol::{ArrayCommand, Timestamp};
use ramvault_transport::Transport;

use super::array::{ArrayConnection, MIN_JOB_SECTORS, Reports};
use super::mailbox::{self, WakeFunction};
use super::senders::{FinishedJob, Job, JobSender};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_READINESS_EVENTS: usize = 256;

pub(super) struct ArrayGroup {
    /// Ordered by array index, and indexed by endpoint.
    pub arrays: Vec<ArrayConnection>,
    pub transport: Transport,
    /// Whether send jobs may be waiting.
    has_jobs: bool,
    /// Ends `wait_for_input`.
    pub wake: WakeFunction,
    poll: Poll,
    readiness: Events,
}

impl ArrayGroup {
    pub fn new(node: Arc<LocalNode>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        Ok(Self {
            arrays: Vec::new(),
            transport: Transport::for_client(Arc::new(poll.registry().try_clone()?), node),
            has_jobs: false,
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
        let transport_deadline = self.has_jobs.then_some(Timestamp::ZERO).or(self.transport.poll_timeout());
        let deadlines = self.arrays.iter().map(|array| array.deadline).chain(transport_deadline);
        let deadline = deadlines.fold(deadline, Timestamp::min);
        let delay = deadline.saturating_sub(clock_origin.elapsed());
        let timeout = if !delay.is_zero() && mailbox.prepare_sleep() { delay } else { Duration::ZERO };
        match self.poll.poll(&mut self.readiness, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => panic!("epoll_wait failed: {error}"),
            _ => mailbox.finish_sleep(),
        }
        for event in self.readiness.iter().filter(|event| event.token() != WAKER_TOKEN) {
            self.transport.handle_event(event);
        }
    }

    pub fn receive(&mut self, now: Timestamp, reports: &mut Reports) {
        while let Some((id, event)) = self.transport.poll_event(now) {
            self.arrays[id.index()].handle_event(now, &self.transport, event);
        }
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

    /// Like `send`, for a thread that callers wait for. It leaves large jobs to `senders`, and writes to at most
    /// one member's socket itself, because each write can take tens of microseconds to wake that member.
    pub fn send_in_steps(&mut self, now: Timestamp, senders: Option<&JobSender>, reports: &mut Reports) {
        for array in self.arrays.iter_mut().filter(|array| array.deadline <= now) {
            array.defer_send(now, &mut self.transport, senders, reports);
        }
        self.has_jobs = self.run_next_job(now, senders);
        self.transport.flush(now);
    }

    /// Returns true after a write to a member's socket, and false if no job is left.
    fn run_next_job(&mut self, now: Timestamp, senders: Option<&JobSender>) -> bool {
        while let Some(mut job) = self.transport.take_send_job() {
            if let Some(senders) = senders.filter(|_| job.count_sectors() >= MIN_JOB_SECTORS) {
                let _ = senders.send(Job::Send(job));
            } else {
                job.run();
                self.transport.finish_send_job(now, job);
                return true;
            }
        }
        false
    }

    /// Only the cache array's group has jobs.
    pub fn finish_job(&mut self, now: Timestamp, job: FinishedJob) {
        match job {
            FinishedJob::Encode(entry) => self.arrays[0].handle_encoded_entry(entry),
            FinishedJob::Send(job) => self.transport.finish_send_job(now, job),
        }
    }

    pub fn stop(mut self, now: Timestamp) {
        self.arrays.iter_mut().for_each(|array| array.send_final_commit(now, &mut self.transport));
        self.transport.flush(now);
        while self.run_next_job(now, None) {}
    }
}
