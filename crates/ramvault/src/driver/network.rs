//! The volume thread's view of the arrays: the cache array is its own, and each home belongs to a home thread.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use ramvault_protocol::volume::Backlog;
use ramvault_protocol::{ArrayCommand, Timestamp};

use super::array::Reports;
use super::batches::{HomeBatches, UNBATCHED_OPERATIONS};
use super::delivery::Delivery;
use super::dispatch::Dispatcher;
use super::group::ArrayGroup;
use super::home::{HomeInput, HomeThread};
use super::mailbox::{self, create_mailbox};
use super::owner::Arrays;
use super::senders::{FinishedJob, Job, SenderPool};
use crate::body_pool::allocate_body;
use crate::set_thread_cpus;

/// Each answers a command, a job or a change of a link, so the volume's limits bound them.
pub(super) enum ThreadOutput {
    Reports(Reports),
    Job(FinishedJob),
    Panic(Box<dyn std::any::Any + Send>),
}

/// Dropping it ends the home thread, also after a failed start.
struct HomeHandle {
    inputs: mailbox::Sender<HomeInput>,
    queued_commands: Vec<(usize, ArrayCommand)>,
}

impl Drop for HomeHandle {
    fn drop(&mut self) {
        let _ = self.inputs.send(HomeInput::Stop);
    }
}

pub(super) struct Network {
    /// The cache array, if there is one.
    group: ArrayGroup,
    homes: Vec<HomeHandle>,
    /// For each home array, its thread's index in `homes`.
    thread_indexes: Vec<usize>,
    batches: HomeBatches,
    batch_deadline: Timestamp,
    dispatcher: Dispatcher,
    home_threads: Vec<JoinHandle<()>>,
    sender_threads: Vec<JoinHandle<()>>,
    thread_cpus: Vec<usize>,
    output_sender: Arc<mailbox::Sender<ThreadOutput>>,
    outputs: mailbox::Receiver<ThreadOutput>,
    received_outputs: Vec<ThreadOutput>,
    clock_origin: Instant,
}

impl Network {
    pub fn new(
        mut group: ArrayGroup,
        home_count: usize,
        clock_origin: Instant,
        thread_cpus: Vec<usize>,
    ) -> Self {
        group.arrays.iter_mut().for_each(|array| array.set_body_allocator(allocate_body));
        let (output_sender, outputs) = create_mailbox(Arc::clone(&group.wake));
        Self {
            group,
            homes: Vec::new(),
            thread_indexes: vec![0; home_count],
            batches: HomeBatches::new(home_count),
            batch_deadline: Timestamp::MAX,
            dispatcher: Dispatcher::default(),
            home_threads: Vec::new(),
            sender_threads: Vec::new(),
            thread_cpus,
            output_sender: Arc::new(output_sender),
            outputs,
            received_outputs: Vec::new(),
            clock_origin,
        }
    }

    pub fn start_home_thread(&mut self, group: ArrayGroup) -> io::Result<()> {
        let name = format!("ramvault-home{}", self.homes.len());
        group.arrays.iter().for_each(|array| self.thread_indexes[array.index] = self.homes.len());
        let (sender, inputs) = create_mailbox(Arc::clone(&group.wake));
        self.homes.push(HomeHandle { inputs: sender, queued_commands: Vec::new() });
        let (outputs, clock_origin) = (Arc::clone(&self.output_sender), self.clock_origin);
        let run = move || HomeThread { group, inputs, outputs, clock_origin }.run();
        self.home_threads.push(self.start_thread(name, run)?);
        Ok(())
    }

    pub fn start_sender_threads(&mut self, thread_count: usize, polling_count: usize) -> io::Result<()> {
        (0..thread_count).try_for_each(|index| {
            let senders = self.dispatcher.senders.get_or_insert_with(|| SenderPool::new(polling_count));
            let outputs = Arc::clone(&self.output_sender);
            // The send fails only while the volume stops.
            let run = senders.add_thread(move |job| drop(outputs.send(ThreadOutput::Job(job))));
            self.sender_threads.push(self.start_thread(format!("ramvault-send{index}"), run)?);
            Ok(())
        })
    }

    fn start_thread(&self, name: String, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
        let (cpus, outputs) = (self.thread_cpus.clone(), Arc::clone(&self.output_sender));
        thread::Builder::new().name(name).spawn(move || {
            set_thread_cpus(&cpus);
            if let Err(panic) = catch_unwind(AssertUnwindSafe(run)) {
                let _ = outputs.send(ThreadOutput::Panic(panic));
            }
        })
    }
}

impl Arrays for Network {
    fn wait_for_input(&mut self, deadline: Timestamp) {
        let deadline = deadline.min(self.batch_deadline).min(self.dispatcher.deadline.unwrap_or(deadline));
        self.group.wait_for_input(self.clock_origin, deadline, &self.outputs);
    }

    fn receive(&mut self, now: Timestamp, reports: &mut Reports) {
        self.outputs.receive_messages(usize::MAX, &mut self.received_outputs);
        for output in self.received_outputs.drain(..) {
            match output {
                ThreadOutput::Reports(other) => reports.append(other),
                ThreadOutput::Job(FinishedJob::Encode(entry)) => {
                    self.group.arrays[0].handle_encoded_entry(entry)
                }
                ThreadOutput::Job(FinishedJob::Labels(event)) => {
                    reports.events.push((self.group.arrays[0].index, event))
                }
                ThreadOutput::Job(FinishedJob::Send(job)) => self.group.transport.finish_send_job(now, job),
                ThreadOutput::Job(FinishedJob::SmallSend(job)) => {
                    self.dispatcher.record_finished_small_job(now);
                    self.group.transport.finish_send_job(now, job);
                }
                ThreadOutput::Job(FinishedJob::Deliver) => reports.finished_delivery_count += 1,
                ThreadOutput::Job(FinishedJob::Wake) => {}
                ThreadOutput::Panic(panic) => resume_unwind(panic),
            }
        }
        self.group.receive_messages(now);
        if let Some((senders, cache)) = self.dispatcher.senders.as_ref().zip(self.group.arrays.first_mut()) {
            std::iter::from_fn(|| cache.poll_label_job())
                .for_each(|job| senders.submit_job(Job::Labels(job)));
        }
        self.group.finish_receive(now, reports);
    }

    fn queue_command(&mut self, now: Timestamp, array: usize, command: ArrayCommand) {
        if array < self.thread_indexes.len() {
            self.batches.push_command(now, array, command);
        } else {
            self.group.handle_command(now, array, command);
        }
    }

    fn send(&mut self, now: Timestamp, backlog: Backlog, queue_delay: Duration, reports: &mut Reports) {
        self.batch_deadline = self.batches.take_commands(now, backlog, queue_delay, |array, command| {
            self.homes[self.thread_indexes[array]].queued_commands.push((array, command));
        });
        // The homes go first, because an operation that waits for a read still has its commit ahead.
        for home in self.homes.iter_mut().filter(|home| !home.queued_commands.is_empty()) {
            let commands = HomeInput::Commands(mem::take(&mut home.queued_commands));
            // The send fails only after a panic, which `receive` reports.
            let _ = home.inputs.send_and_wake(commands, |wake| self.dispatcher.wake_thread(wake));
        }
        self.dispatcher.has_backlog = backlog.operation_count > UNBATCHED_OPERATIONS;
        self.group.dispatch_sends(now, &mut self.dispatcher, reports);
    }

    fn start_delivery(&mut self, delivery: Delivery) -> Option<Delivery> {
        let Some(senders) = &self.dispatcher.senders else { return Some(delivery) };
        senders.submit_job(Job::Deliver(delivery));
        None
    }

    fn stop(mut self, now: Timestamp) {
        drop((self.homes, self.dispatcher));
        // A session sends nothing, not even the detach notice, until its job has returned.
        self.sender_threads.into_iter().for_each(|thread| drop(thread.join()));
        for output in self.outputs.close() {
            if let ThreadOutput::Job(FinishedJob::Send(job) | FinishedJob::SmallSend(job)) = output {
                self.group.transport.finish_send_job(now, job);
            }
        }
        self.group.stop(now);
        self.home_threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}
