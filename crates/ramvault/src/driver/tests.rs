//! The real `Driver`, `Owner`, mailbox and replies under `shuttle`'s schedulers, with model arrays on a second
//! thread. No timer ever fires, so a lost wakeup or an unanswered call is reported as a deadlock.

use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot::Canceled;
use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::{
    Backlog, ExportCommand, ExportPhase, Operation, Outcome, SectorWrite, UpdateDecision, VolumeConfig,
    VolumeLayout, VolumeState,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayProbe, StoredValue, Timestamp};
use shuttle::future::block_on;
use shuttle::sync::{Condvar, Mutex};
use shuttle::thread::{self, JoinHandle};

use super::Driver;
use super::array::Reports;
use super::delivery::Delivery;
use super::mailbox::{self, WakeFunction, create_mailbox};
use super::owner::{Arrays, Owner};
use crate::operation::OutcomeReceiver;
use crate::{Error, Overload};

const SCHEDULE_COUNT: usize = 2_000;
const BODY_BYTES: usize = 8;
const NO_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

/// Like an eventfd, it remembers a wake that precedes the sleep.
#[derive(Default)]
struct Event(Mutex<bool>, Condvar);

impl Event {
    fn create_wake_function(self: &Arc<Self>) -> WakeFunction {
        let event = Arc::clone(self);
        Arc::new(move || {
            *event.0.lock().unwrap() = true;
            event.1.notify_one();
        })
    }

    fn sleep_unless_pending<T>(&self, mailbox: &mailbox::Receiver<T>) {
        if mailbox.prepare_sleep() {
            *self.1.wait_while(self.0.lock().unwrap(), |is_set| !*is_set).unwrap() = false;
            mailbox.finish_sleep();
        } else {
            thread::yield_now();
        }
    }
}

/// A home and a cache array. `None` stops their thread, or reports that the thread has failed.
struct ModelArrays {
    event: Arc<Event>,
    commands: mailbox::Sender<Option<(usize, ArrayCommand)>>,
    events: mailbox::Receiver<Option<(usize, ArrayEvent)>>,
    thread: JoinHandle<()>,
}

fn create_empty_labels(line_count: usize) -> ArrayEvent {
    ArrayEvent::Labels { first_sector: 0, labels: vec![ramvault_protocol::Label::Empty; line_count] }
}

impl ModelArrays {
    fn start(event: Arc<Event>, should_fail_on_write: bool) -> Self {
        let (event_sender, events) = create_mailbox(event.create_wake_function());
        let home_event = Arc::new(Event::default());
        let (commands, command_receiver) = create_mailbox(home_event.create_wake_function());
        let answer_command = move |command| match command {
            ArrayCommand::Probe => Some(ArrayEvent::Probed(ArrayProbe {
                is_reachable: true,
                is_owner_absent: true,
                ..Default::default()
            })),
            ArrayCommand::Attach { .. } | ArrayCommand::AttachFirst { .. } => {
                Some(ArrayEvent::Attached { epoch: 1 })
            }
            ArrayCommand::Read { token, .. } | ArrayCommand::ReadLabel { token, .. } => {
                Some(ArrayEvent::Read { token, result: Ok(StoredValue::Unwritten) })
            }
            ArrayCommand::Write { token, .. } => {
                (!should_fail_on_write).then_some(ArrayEvent::Acknowledged { token })
            }
            ArrayCommand::ScanLabels => Some(create_empty_labels(4)),
            ArrayCommand::Confirm { token } => Some(ArrayEvent::Confirmed { token }),
            other => panic!("the model has no answer to {other:?}"),
        };
        let thread = thread::spawn(move || {
            loop {
                let mut received = Vec::new();
                command_receiver.receive_messages(usize::MAX, &mut received);
                for command in received {
                    let Some((array, command)) = command else { return };
                    if !matches!(command, ArrayCommand::AnnounceExport) {
                        let _ = event_sender.send(answer_command(command).map(|event| (array, event)));
                    }
                }
                home_event.sleep_unless_pending(&command_receiver);
            }
        });
        Self { event, commands, events, thread }
    }
}

impl Arrays for ModelArrays {
    fn wait_for_input(&mut self, deadline: Timestamp) {
        if deadline.is_zero() { thread::yield_now() } else { self.event.sleep_unless_pending(&self.events) }
    }

    fn receive(&mut self, _: Timestamp, reports: &mut Reports) {
        let mut events = Vec::new();
        self.events.receive_messages(usize::MAX, &mut events);
        for event in events {
            reports.events.push(event.unwrap_or_else(|| std::panic::resume_unwind(Box::new(()))));
        }
    }

    fn queue_command(&mut self, _: Timestamp, array: usize, command: ArrayCommand) {
        assert!(self.commands.send(Some((array, command))).is_ok());
    }

    fn send(&mut self, _: Timestamp, _: Backlog, _: Duration, _: &mut Reports) {}

    fn start_delivery(&mut self, delivery: Delivery) -> Option<Delivery> {
        Some(delivery)
    }

    fn stop(self, _: Timestamp) {
        assert!(self.commands.send(None).is_ok());
        self.thread.join().unwrap();
    }
}

fn start_driver(max_open_operations: usize, should_fail_on_write: bool) -> (Arc<Driver>, JoinHandle<()>) {
    let event = Arc::new(Event::default());
    let (sender, inputs) = create_mailbox(event.create_wake_function());
    let driver = Arc::new(Driver::new(max_open_operations, sender));
    let layout = VolumeLayout::new(4, 1, 4, BODY_BYTES, [0; 16]).unwrap();
    let config = VolumeConfig {
        attach_timeout: NO_TIMEOUT,
        operation_timeout: NO_TIMEOUT,
        max_open_operations,
        ..Default::default()
    };
    let volume = VolumeState::new(layout, config, Timestamp::ZERO);
    let (owner, attach) = Owner::new(Arc::clone(&driver), volume, Duration::ZERO);
    let arrays = ModelArrays::start(event, should_fail_on_write);
    let thread = thread::spawn(move || owner.run(inputs, arrays));
    block_on(attach).unwrap().unwrap();
    (driver, thread)
}

/// Runs `test` on an attached driver in many schedules, and requires that a close then ends every thread.
fn check_schedules(max_open_operations: usize, should_fail_on_write: bool, test: fn(&Arc<Driver>)) {
    let run_schedule = move || {
        let (driver, thread) = start_driver(max_open_operations, should_fail_on_write);
        test(&driver);
        assert_eq!(block_on(driver.start_close()).is_err(), should_fail_on_write);
        thread.join().unwrap();
        assert!(matches!(block_on(submit_write(&driver, 0)), Ok(Err(Error::Closed | Error::System(_)))));
    };
    let create_config = || {
        let mut config = shuttle::Config::new();
        config.stack_size = 1 << 20;
        config
    };
    let random = shuttle::scheduler::RandomScheduler::new_from_seed(1, SCHEDULE_COUNT);
    shuttle::Runner::new(random, create_config()).run(run_schedule);
    let prioritized = shuttle::scheduler::PctScheduler::new_from_seed(1, 3, SCHEDULE_COUNT);
    shuttle::Runner::new(prioritized, create_config()).run(run_schedule);
}

fn create_body() -> ramvault_protocol::volume::Body {
    Arc::new(SecretBytes::zeroed(BODY_BYTES).into())
}

fn submit_write(driver: &Driver, sector: u64) -> OutcomeReceiver {
    driver.submit(
        Ok(Operation::Write(SectorWrite { sector, body: Some(create_body()), expected_version: None })),
        None,
    )
}

fn run_update(driver: &Arc<Driver>) -> Result<Result<Outcome, Error>, Canceled> {
    match block_on(driver.begin_update(0, None)) {
        Ok((_, lock)) => block_on(lock.finish_update(UpdateDecision::Write(create_body()))),
        Err(error) => Ok(Err(error)),
    }
}

/// Writes, updates and updates many, each on a thread of its own.
fn spawn_callers(driver: &Arc<Driver>) -> [JoinHandle<Result<Result<Outcome, Error>, Canceled>>; 3] {
    let calls: [fn(&Arc<Driver>) -> _; 3] = [
        |driver| block_on(submit_write(driver, 0)),
        run_update,
        |driver| {
            block_on(driver.update_many(&[0, 1], Box::new(|_| Ok(vec![UpdateDecision::Discard; 2])), None))
        },
    ];
    calls.map(|call| {
        let driver = Arc::clone(driver);
        thread::spawn(move || call(&driver))
    })
}

#[test]
fn every_call_wakes_the_volume_thread_and_is_answered() {
    check_schedules(3, false, |driver| {
        for caller in spawn_callers(driver) {
            assert!(matches!(caller.join().unwrap(), Ok(Ok(Outcome::Written(_)))));
        }
        assert_eq!(driver.get_metrics().0.commit_count, 3);
    });
}

#[test]
fn a_call_that_races_with_close_commits_or_has_no_effect() {
    check_schedules(3, false, |driver| {
        let callers = spawn_callers(driver);
        drop(driver.start_close());
        let results =
            callers.map(|caller| caller.join().unwrap().expect("a close leaves no outcome unknown"));
        assert!(results.iter().all(|result| matches!(result, Ok(_) | Err(Error::Closed))), "{results:?}");
        assert_eq!(driver.get_metrics().0.commit_count, results.iter().flatten().count() as u64);
    });
}

#[test]
fn a_dropped_update_unlocks_its_sector() {
    check_schedules(3, false, |driver| {
        let mut update = Box::pin(driver.begin_update(0, None));
        let first_poll = update.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop()));
        thread::yield_now();
        drop((first_poll, update));
        assert!(matches!(run_update(driver), Ok(Ok(_))));
    });
}

#[test]
fn a_thread_failure_answers_every_call() {
    check_schedules(3, true, |driver| {
        for caller in spawn_callers(driver) {
            assert!(matches!(caller.join().unwrap(), Err(Canceled) | Ok(Err(Error::System(_)))));
        }
    });
}

#[test]
fn excess_calls_are_refused_and_every_answer_frees_a_slot() {
    check_schedules(1, false, |driver| {
        let results = spawn_callers(driver).map(|caller| caller.join().unwrap().unwrap());
        let refusal = Err(Error::Overloaded { cause: Overload::OpenOperations { limit: 1 } });
        let refusal_count = results.iter().filter(|result| **result == refusal).count();
        assert!(refusal_count < 3 && results.iter().flatten().count() == 3 - refusal_count, "{results:?}");
        assert_eq!(driver.get_metrics().0.overloaded_count, refusal_count as u64);

        let (_, lock) = block_on(driver.begin_update(0, None)).unwrap();
        assert_eq!(block_on(submit_write(driver, 1)), Ok(refusal));
        assert!(matches!(block_on(lock.finish_update(UpdateDecision::Keep)), Ok(Ok(_))));
    });
}

#[test]
fn calls_reach_the_successor_in_order_during_a_hand_over() {
    check_schedules(3, false, |driver| {
        let (successor, _) = start_driver(3, false);
        let commands =
            [ExportCommand::Start, ExportCommand::Pause { timeout: NO_TIMEOUT }, ExportCommand::Freeze];
        let [.., result] =
            commands.map(|command| block_on(driver.submit_for_migration(Operation::Export(command))));
        assert!(matches!(result, Ok(Ok(Outcome::Export(status))) if status.phase == ExportPhase::Frozen));
        let caller_driver = Arc::clone(driver);
        let caller = thread::spawn(move || [0; 3].map(|sector| submit_write(&caller_driver, sector)));
        block_on(driver.hand_over(Arc::clone(&successor)));
        let versions = caller.join().unwrap().map(|write| match block_on(write) {
            Ok(Ok(Outcome::Written(version))) => version.counter,
            result => panic!("a write ended as {result:?}"),
        });
        assert_eq!((versions, successor.get_metrics().0.commit_count), ([1, 2, 3], 3));
    });
}

#[test]
fn a_call_that_a_pause_has_held_keeps_its_timeout() {
    use super::call::{Call, Input, Request};

    let check_timeout = || {
        let (sender, _inputs) = create_mailbox(Arc::new(Event::default()).create_wake_function());
        let layout = VolumeLayout::new(4, 1, 4, BODY_BYTES, [0; 16]).unwrap();
        let (config, start) = (VolumeConfig::default(), Timestamp::ZERO);
        let (timeout, pause_timeout) = (config.operation_timeout, config.operation_timeout / 2);
        let volume = VolumeState::new(layout, config, start);
        let (mut owner, _attach) = Owner::new(Arc::new(Driver::new(3, sender)), volume, Duration::ZERO);
        let create_sender = || futures_channel::oneshot::channel().0;
        for command in [ExportCommand::Start, ExportCommand::Pause { timeout: pause_timeout }] {
            owner.volume.submit(start, Operation::Export(command), Request::Migration(create_sender()));
        }
        assert!(owner.volume.is_holding_calls());
        let call = Call::Operation(Ok(Operation::Read { sector: 0 }), create_sender());
        owner.hold_or_apply_input(start, Input::Call { call, submit_time: start, deadline: None });
        owner.volume.handle_timeout(pause_timeout);
        owner.release_held_inputs(pause_timeout);
        assert_eq!(owner.volume.get_open_operation_count(), 1);
        owner.volume.handle_timeout(timeout + timeout / 16);
        assert_eq!(owner.volume.get_open_operation_count(), 0);
    };
    shuttle::check_random(check_timeout, 1);
}

#[test]
fn calls_that_all_expire_in_the_mailbox_make_the_callers_refuse() {
    use super::call::{Call, Input};

    const QUEUED_COUNT: usize = 30_000;
    let check_refusal = || {
        let (sender, _inputs) = create_mailbox(Arc::new(Event::default()).create_wake_function());
        let layout = VolumeLayout::new(4, 1, 4, BODY_BYTES, [0; 16]).unwrap();
        let config = VolumeConfig::default();
        let driver = Arc::new(Driver::new(config.max_open_operations, sender));
        let volume = VolumeState::new(layout, config, Timestamp::ZERO);
        let (mut owner, _attach) = Owner::new(driver, volume, Duration::ZERO);
        let (input_delay, timeout) = (Duration::from_millis(300), Duration::from_millis(50));
        let mut result = Ok(());
        for iteration in 0..10 {
            let submit_time = Duration::from_millis(2) * iteration;
            let now = submit_time + input_delay;
            for _ in 0..200 {
                let call =
                    Call::Operation(Ok(Operation::Read { sector: 0 }), futures_channel::oneshot::channel().0);
                owner.apply_input(
                    now,
                    Input::Call { call, submit_time, deadline: Some(submit_time + timeout) },
                );
            }
            result = owner.volume.update_delay_estimate(QUEUED_COUNT).check_call(now, QUEUED_COUNT, timeout);
        }
        assert!(matches!(result, Err(Overload::Deadline { .. })), "{result:?}");
    };
    shuttle::check_random(check_refusal, 1);
}

#[test]
fn an_erasure_reaches_the_successor_only_after_the_wipe_of_the_old_volume() {
    use super::call::{Call, Input, Request};
    use super::cutover::MigrationInput;

    let check_erasure = || {
        let create_driver = || {
            let (sender, inputs) = create_mailbox(Arc::new(Event::default()).create_wake_function());
            (Arc::new(Driver::new(3, sender)), inputs)
        };
        let ((driver, inputs), (successor, successor_inputs)) = (create_driver(), create_driver());
        let layout = VolumeLayout::new(8_192, 1, 4, BODY_BYTES, [0; 16]).unwrap();
        let (config, now) =
            (VolumeConfig { keep_volume_in_memory: true, ..Default::default() }, Timestamp::ZERO);
        let (mut owner, _attach) = Owner::new(driver, VolumeState::new(layout, config, now), Duration::ZERO);
        let create_sender = || futures_channel::oneshot::channel().0;
        for command in [ExportCommand::Start, ExportCommand::Pause { timeout: NO_TIMEOUT }] {
            owner.volume.submit(now, Operation::Export(command), Request::Migration(create_sender()));
        }
        // It starts the same wipe as the retirement.
        owner.volume.stop_keeping_volume();
        let hand_over = MigrationInput::HandOver(successor, futures_channel::oneshot::channel().0);
        owner.apply_migration_input(now, hand_over);
        let version = ramvault_protocol::volume::VolumeVersion::UNWRITTEN;
        for operation in [Operation::WaitErased { sector: 0, version }, Operation::Read { sector: 0 }] {
            let call = Call::Operation(Ok(operation), create_sender());
            owner.hold_or_apply_input(now, Input::Call { call, submit_time: now, deadline: None });
        }

        let mut forwarded_inputs = Vec::new();
        while owner.volume.poll_timeout() == Some(now) {
            successor_inputs.receive_messages(usize::MAX, &mut forwarded_inputs);
            assert_eq!((forwarded_inputs.len(), owner.finish_hand_over(&inputs)), (1, false));
            owner.volume.handle_timeout(now);
            owner.release_held_inputs(now);
        }
        assert_eq!(forwarded_inputs[0].get_sectors(), [0], "the read must not wait for the wipe");
        successor_inputs.receive_messages(usize::MAX, &mut forwarded_inputs);
        assert_eq!((forwarded_inputs.len(), owner.finish_hand_over(&inputs)), (2, true));
    };
    shuttle::check_random(check_erasure, 1);
}

/// Arrays that commit no write. After the attach they run `submit_calls`, and the next read ends the volume's loop.
struct IterationCounter<'a> {
    attach: futures_channel::oneshot::Receiver<super::owner::AttachResult>,
    submit_calls: &'a dyn Fn(),
    events: Vec<(usize, ArrayEvent)>,
    /// Since the attach.
    iteration_count: &'a mut usize,
    has_read: &'a mut bool,
}

impl Arrays for IterationCounter<'_> {
    fn wait_for_input(&mut self, _: Timestamp) {}

    fn receive(&mut self, _: Timestamp, reports: &mut Reports) {
        reports.events.append(&mut self.events);
        if *self.iteration_count == 0 {
            let Some(result) = self.attach.try_recv().unwrap() else { return };
            result.unwrap();
            (self.submit_calls)();
        }
        *self.iteration_count += 1;
    }

    fn queue_command(&mut self, _: Timestamp, array: usize, command: ArrayCommand) {
        let event = match command {
            ArrayCommand::Read { .. } if *self.iteration_count > 0 => {
                *self.has_read = true;
                std::panic::resume_unwind(Box::new(()))
            }
            ArrayCommand::Probe => ArrayEvent::Probed(ArrayProbe {
                is_reachable: true,
                is_owner_absent: true,
                ..Default::default()
            }),
            ArrayCommand::Attach { .. } | ArrayCommand::AttachFirst { .. } => {
                ArrayEvent::Attached { epoch: 1 }
            }
            ArrayCommand::Read { token, .. } | ArrayCommand::ReadLabel { token, .. } => {
                ArrayEvent::Read { token, result: Ok(StoredValue::Unwritten) }
            }
            ArrayCommand::ScanLabels => create_empty_labels(256),
            ArrayCommand::Confirm { token } => ArrayEvent::Confirmed { token },
            _ => return,
        };
        self.events.push((array, event));
    }

    fn send(&mut self, _: Timestamp, _: Backlog, _: Duration, _: &mut Reports) {}

    fn start_delivery(&mut self, delivery: Delivery) -> Option<Delivery> {
        Some(delivery)
    }

    fn stop(self, _: Timestamp) {}
}

#[test]
fn a_burst_of_line_waiters_is_admitted_in_a_logarithmic_number_of_iterations() {
    const BATCH_COUNT: u64 = 8_192;
    let check_iteration_count = || {
        let (sender, inputs) = create_mailbox(Arc::new(|| {}));
        let config =
            VolumeConfig { attach_timeout: NO_TIMEOUT, operation_timeout: NO_TIMEOUT, ..Default::default() };
        let driver = Arc::new(Driver::new(config.max_open_operations, sender));
        let layout = VolumeLayout::new(2 * BATCH_COUNT + 1, 8, 256, BODY_BYTES, [0; 16]).unwrap();
        let volume = VolumeState::new(layout, config, Timestamp::ZERO);
        let (owner, attach) = Owner::new(Arc::clone(&driver), volume, Duration::ZERO);
        let create_write = |sector| SectorWrite { sector, body: Some(create_body()), expected_version: None };
        let submit_calls = || {
            let batches = (0..BATCH_COUNT)
                .map(|index| Operation::WriteBatch([2 * index, 2 * index + 1].map(create_write).into()));
            for operation in batches.chain([Operation::Read { sector: 2 * BATCH_COUNT }]) {
                drop(driver.submit(Ok(operation), None));
            }
        };
        let (mut iteration_count, mut has_read) = (0, false);
        let arrays = IterationCounter {
            attach,
            submit_calls: &submit_calls,
            events: Vec::new(),
            iteration_count: &mut iteration_count,
            has_read: &mut has_read,
        };
        owner.run(inputs, arrays);
        assert!(has_read);
        assert!(iteration_count <= BATCH_COUNT.ilog2() as usize, "{iteration_count} iterations");
    };
    let mut config = shuttle::Config::new();
    config.stack_size = 1 << 20;
    shuttle::Runner::new(shuttle::scheduler::RandomScheduler::new_from_seed(1, 1), config)
        .run(check_iteration_count);
}
